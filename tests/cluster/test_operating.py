"""Commands and faults, mixed by a seed, cost no kept checkpoint and stop no saves."""

import asyncio

import pytest

from rigs.operating import Operating

# The layouts share the faults out. `python -m rigs.operating` puts one through them all.
CASES = {
    "000": ["override", "hung disk", "drain"],
    "001": ["dead disk", "full disk"],
    "0011": ["wipe", "loss"],
    "001122": ["pause", "kill", "failover"],
}


@pytest.mark.parametrize("pods", CASES)
def test_every_kept_checkpoint_loads_and_every_command_ends(tmp_path, pods):
    asyncio.run(Operating(tmp_path, list(map(int, pods)), seed=1).run(CASES[pods]))
