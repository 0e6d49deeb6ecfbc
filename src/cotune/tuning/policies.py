"""Policies by name."""

from importlib.metadata import entry_points

from cotune.core.configuration import FULL_BITS, LANDINGS, OFF_SPINE, Setting
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.levers import Levers
from cotune.tuning.policy import Policy
from cotune.tuning.search import SearchPolicy

# The search with some of its levers taken away: the rivals, and then the ablations.
SEARCHES = {
    "joint": Levers(),
    "precision-only": Levers(accumulation=1, mirrors=False, priority=False),
    "accumulation-only": Levers(bits=16.0, mirrors=False, priority=False),
    "mirror-knob": Levers(accumulation=1, priority=False),
    "selfish": Levers(prices=False, priority=False),
    "joint-no-mirror": Levers(mirrors=False),
    "joint-no-prices": Levers(prices=False),
    "joint-no-priority": Levers(priority=False),
    "joint-no-trials": Levers(checks=False),
    "joint-no-families": Levers(families=False),
    "joint-no-learning": Levers(learning=False, checks=False),
}
FORETOLD = ("informed", "oracle")
_FIXED = "fixed:BITS:ACCUMULATION[:LANDING]"


def make_policy(name: str, fleet: FleetSpec) -> Policy:
    """Other packages, the lab among them, add theirs as `cotune.policies` entry points."""
    if name in SEARCHES:
        return SearchPolicy(fleet, SEARCHES[name])
    if name == "untuned":
        return FixedPolicy(fleet, Setting(FULL_BITS, 1))
    if name.startswith("fixed:"):
        return FixedPolicy(fleet, *(_fixed_setting(name, it) for it in name[6:].split("/")))
    if name in FORETOLD:
        raise InputError(f"{name} must be told the future, so it runs only in the simulator")
    added = entry_points(group="cotune.policies")
    if name in added.names:
        policy: Policy = added[name].load()(fleet)
        return policy
    known = ", ".join([*SEARCHES, *sorted(added.names), "untuned", _FIXED, *FORETOLD])
    raise InputError(f"unknown policy {name!r}; the policies are {known}")


def _fixed_setting(name: str, text: str) -> Setting:
    try:
        bits, accumulation, *rest = text.split(":")
        (way,) = rest or ["1"]
        landing = next((each for each in LANDINGS + OFF_SPINE if each == way), None)
        counts = int(accumulation), 1 if landing else int(way)
        if 0 < float(bits) <= FULL_BITS and min(counts) >= 1:
            return Setting.of(float(bits), counts[0], landing or counts[1])
    except ValueError:
        pass
    raise InputError(
        f"policy {name!r} should be {_FIXED}, such as fixed:2:4 or fixed:0.5:1:split, "
        "with bits above 0 and at most 32, and an accumulation that is a whole number from 1"
    )
