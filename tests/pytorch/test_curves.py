import json
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "benchmarks/curves.py"


def test_seeded_loss_curves_are_as_stored():
    """If a change is meant to move them, store them again as the script says."""
    stored = json.loads(Path(__file__).with_name("curves.json").read_text())
    found = json.loads(subprocess.check_output([sys.executable, SCRIPT, "--quick"]))
    assert found.keys() == stored.keys()
    for name, curve in stored.items():
        # Another processor rounds otherwise, which can change the blocks that streaming picks.
        within = 2e-3 if name.endswith("split") else 1e-4
        assert found[name]["losses"] == pytest.approx(curve["losses"], rel=within), name
