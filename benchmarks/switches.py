"""Live: one job switches precision again and again, with delayed frames and controller failovers.

Every worker is a process, and checks every sum. Exits 1 on a mixed round, a wrong sum or a hang.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from rigs.switching import is_clean, switches_live


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=256)
    parser.add_argument("--switches", type=int, default=1000)
    parser.add_argument("--failovers", type=int, default=10)
    parser.add_argument("--mirrors", action="store_true", help="half the versions are mirrored")
    parser.add_argument("--twins", action="store_true", help="half the versions are twinned")
    builds = ["mixed_rounds", "old_frames_merged", "hashes_unchecked", "predictions_unchecked"]
    parser.add_argument("--build", choices=builds, help="take a defence out")
    parser.add_argument("--out", type=Path, help="keep the history and logs in this new folder")
    parser.add_argument("--json", action="store_true")
    options = vars(parser.parse_args())
    out, indent = options.pop("out"), None if options.pop("json") else 2
    with tempfile.TemporaryDirectory() as scratch:
        result = switches_live(out or Path(scratch), **options)
    print(json.dumps(result, indent=indent))
    return not is_clean(result)


if __name__ == "__main__":
    sys.exit(main())
