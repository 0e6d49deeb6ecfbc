"""What ./cotune-demo runs: real training on a live cluster."""

import sys
from pathlib import Path

from cotune.cli.output import console
from cotune.cli.run import conclude, play
from cotune.cli.simulate import default_folder
from cotune.core.errors import CotuneError
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.comparison import run_policy
from cotune.lab.testbed.sandbox import CannotRunLive


def demonstrate(live: Path, simulated: Path) -> bool:
    """True if every job reached its target and every promise was kept."""
    out = default_folder(live)
    try:
        clean = play(load(live), "joint", out)
    except CannotRunLive as why:
        console.print(f"This cannot run live: {why}.", style="yellow")
        console.print(f"The simulator runs {simulated} instead.", style="yellow")
        run_policy(load(simulated), "joint", out)
        clean = True
    outcome = conclude(out, as_json=False)
    console.print(f"\nTo see the steps follow the load: cotune report {out}", soft_wrap=True)
    return clean and outcome.geomean_s is not None and not outcome.violations


if __name__ == "__main__":
    try:
        sys.exit(0 if demonstrate(*map(Path, sys.argv[1:])) else 1)
    except CotuneError as error:
        sys.exit(f"cotune: {error}")
