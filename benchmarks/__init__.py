"""Each benchmark runs as `python benchmarks/NAME.py` or as `python -m benchmarks.NAME`."""

import sys

# As for a script, so that one may import another by its bare name.
sys.path.extend(__path__)
