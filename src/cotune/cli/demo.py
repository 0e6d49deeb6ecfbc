"""What ./cotune-demo runs: one scenario live, and then `joint` against `best-fixed`."""

import sys
from pathlib import Path

from msgspec.structs import replace

from cotune.cli.output import console
from cotune.cli.run import conclude, default_folder, play
from cotune.cli.summary import print_comparison
from cotune.core.errors import CotuneError
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator.comparison import run_policy
from cotune.lab.testbed.sandbox import CannotRunLive


def demonstrate(path: Path) -> bool:
    """True if every job reached its target and every promise was kept."""
    scenario, out = load(path), default_folder(path)
    replayed = replace(scenario, jobs=tuple(j for j in scenario.jobs if isinstance(j, ReplayJob)))
    try:
        clean = play(scenario, "joint", out)
    except CannotRunLive as why:
        console.print(f"This cannot run live: {why}.", style="yellow")
        console.print("The simulator runs it instead, without the real model.", style="yellow")
        run_policy(replayed, "joint", out)
        clean = True
    outcome = conclude(out, as_json=False)
    console.print("\nThe replayed jobs alone, against the best one setting in hindsight:")
    print_comparison({policy: run_policy(replayed, policy) for policy in ("joint", "best-fixed")})
    return clean and outcome.geomean_s is not None and not outcome.violations


if __name__ == "__main__":
    try:
        sys.exit(0 if demonstrate(Path(sys.argv[1])) else 1)
    except CotuneError as error:
        sys.exit(f"cotune: {error}")
