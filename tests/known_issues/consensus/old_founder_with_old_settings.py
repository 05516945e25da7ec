"""The scenario of `known_old_founder`, with an image that also has the founder's former `--join`."""

from functools import partial

from harness import run_scenario

from .known_old_founder import check_founder

if __name__ == "__main__":
    run_scenario(partial(check_founder, restores_settings=True))
