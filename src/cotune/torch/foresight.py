"""Looks ahead in the owner's learning-rate schedule, without moving it."""

from collections.abc import Callable
from itertools import accumulate

from torch.optim import Optimizer, lr_scheduler
from torch.optim.lr_scheduler import LRScheduler

# Steps, or samples, from none to far more than any run takes.
_PLACES = sorted({0, *(round(2 ** (power / 4)) for power in range(200))})


def may_decay(
    optimizer: Optimizer, scheduler: LRScheduler | None, lr: Callable[[int], float] | None
) -> bool:
    """False only where the rate is sure never to fall, as with a warm-up and nothing after it."""
    if lr is not None:
        return _falls(lr)
    if scheduler is not None:
        return _scheduler_falls(scheduler)
    # Any scheduler leaves this key, also one that the script steps by itself.
    return any("initial_lr" in group for group in optimizer.param_groups)


def _scheduler_falls(scheduler: LRScheduler) -> bool:
    match type(scheduler), vars(scheduler):
        case lr_scheduler.LambdaLR, {"lr_lambdas": shapes}:
            return any(map(_falls, shapes))
        case lr_scheduler.LinearLR, {"start_factor": start, "end_factor": end}:
            return bool(end < start)
        case lr_scheduler.ConstantLR, _:
            return False
        case lr_scheduler.SequentialLR, {"_schedulers": [first, *rest]}:
            is_level = all(getattr(each, "factor", None) == 1 for each in rest)
            return _scheduler_falls(first) or not is_level
    return True


def _falls(rate_at: Callable[[int], float]) -> bool:
    try:
        rates = [float(rate_at(place)) for place in _PLACES]
    except (ArithmeticError, AssertionError, LookupError, TypeError, ValueError):
        return True  # It was not written to go so far, so the run has an end.
    return not all(rate >= peak for rate, peak in zip(rates, accumulate(rates, max), strict=True))
