from collections import Counter

from cotune.collective.slots import Slots
from rigs.explorer.schedule import MACHINE_FAULTS, explore


def test_no_fault_in_an_access_to_shared_memory_breaks_a_promise():
    outcomes = [explore(seed, shares_memory=True) for seed in range(60)]
    assert [outcome[:2] for outcome in outcomes if outcome.breaches] == []
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    assert all(seen[name] >= 10 for name in MACHINE_FAULTS)
    assert seen["shared reads"] > 1000


def test_a_build_that_checks_no_stamp_is_caught(monkeypatch):
    def outcome(seed):
        return explore(seed, ("reset",), workers=4, deadline=150, shares_memory=True)

    # Under one schedule in a hundred tears a read that takes a millisecond.
    monkeypatch.setattr("rigs.explorer.machines.ACCESS_S", 0.3)
    with monkeypatch.context() as patch:
        patch.setattr(Slots, "check", lambda _: None)
        seed = next(seed for seed in range(300) if "misread" in str(outcome(seed).breaches))
    _, breaches, seen, _ = outcome(seed)
    assert breaches == [] and seen["shared reads: of memory that had changed"]
