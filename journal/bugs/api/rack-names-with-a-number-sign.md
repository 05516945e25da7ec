# A rack named `Rack #1` prevented the upgrade

Found by an independent, model-run test of upgrades from 0.1.0 to 0.2.0.

**Symptom and cause.** 0.2.0 began to refuse ` #` in a rack name, because an environment file passes a trailing comment on as part
of the value. It also did so for flags and for TOML strings, so such a node of 0.1.0 no longer started.

**Fix.** Only `LIVESHARD_RACK` is checked, and the error names the other two ways to set the name. Accepting the stored name was
the alternative, but it would still have refused a new node for that rack.

**Test.** `only_the_rack_variable_can_contain_a_comment`. **Cost.** None.
