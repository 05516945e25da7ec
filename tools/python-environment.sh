# Sourced from the repository root. Activates .venv with the test and lint dependencies.
python3 -m venv .venv
source .venv/bin/activate
export PIP_DISABLE_PIP_VERSION_CHECK=1
pip install --quiet --requirement tests/requirements.txt
