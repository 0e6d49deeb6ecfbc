"""Policies by name."""

from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.policy import Policy


def make_policy(name: str, fleet: FleetSpec) -> Policy:
    if name == "untuned":
        return FixedPolicy(fleet, Setting(FULL_BITS, 1))
    if name.startswith("fixed:"):
        return FixedPolicy(fleet, _fixed_setting(name))
    if name == "joint":
        return FixedPolicy(fleet, Setting(2.0, 4))
    raise InputError(f"unknown policy {name!r}")


def _fixed_setting(name: str) -> Setting:
    try:
        _, bits, accumulation = name.split(":")
        setting = Setting(float(bits), int(accumulation))
    except ValueError:
        setting = None
    if setting is None or not 0 < setting.bits <= FULL_BITS or setting.accumulation < 1:
        raise InputError(
            f"policy {name!r} should be fixed:BITS:ACCUMULATION, such as fixed:2:4, "
            "with bits above 0 and at most 32, and a whole accumulation of at least 1"
        )
    return setting
