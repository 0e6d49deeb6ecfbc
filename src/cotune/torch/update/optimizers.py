"""What is known of an optimizer."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from operator import attrgetter
from typing import Any, NamedTuple

import torch
from torch import Tensor, optim
from torch.optim.optimizer import (
    Optimizer,
    _global_optimizer_post_hooks,
    _global_optimizer_pre_hooks,
)

from cotune.core.configuration import FINE_BOUND, SAFE_BOUND
from cotune.torch.update.several import Optimizers, members

# By the modules of their steps. Adafactor and Rprop have not been shown to, and Muon does not.
_BEAR_NOISE = {"adadelta", "adagrad", "adam", "adamax", "adamw", "asgd", "nadam", "radam"}
_BEAR_NOISE |= {"rmsprop", "sgd"}
# The steps of these grow with the gradient. So do the others', under a larger `eps`.
_LINEAR, _USUAL_EPS = {"adadelta", "asgd", "sgd"}, 1e-5
# The steps of these modules only call that of the optimizer in this attribute.
_WRAPPERS = {
    "torch.distributed.optim.zero_redundancy_optimizer": "optim",
    "lightning.fabric.wrappers": "optimizer",
}
# Rprop shrinks its steps whenever a sign flips, which a pod's noise makes more frequent. No pod can
# match the others' moments, nor centred RMSprop's, and each has ended over 30% high.
_NEVER_STREAM = {f"torch.optim.{name}" for name in ("rprop", "adadelta", "_adafactor")}
_LONG_BETAS, _LONGEST_SHORT_BETA = (0.8, 0.95), 0.975
_USUAL_MOMENTUM = 0.95 + 1e-6


class Moments(NamedTuple):
    """Their names in an optimizer's state; empty for one that the gradient's size does not move."""

    first: str = ""
    second: str = ""
    is_maximum: bool = False
    decouples: bool = False


# By the modules of their steps.
_MOMENTS = {
    f"torch.optim.{name}": Moments("exp_avg", "exp_avg_sq") for name in ("adam", "nadam", "radam")
} | {
    "torch.optim.adamw": Moments("exp_avg", "exp_avg_sq", decouples=True),
    "torch.optim.adamax": Moments("exp_avg", "exp_inf", is_maximum=True),
    "torch.optim.rmsprop": Moments(second="square_avg"),
    "torch.optim.adagrad": Moments(second="sum"),
    "torch.optim.sgd": Moments(),
}
# A moment is matched by a change that is divided by its beta. In fp16, squares underflow.
_LEAST_BETA, _WIDE_TYPES = 0.5, frozenset((torch.float32, torch.float64))


def is_stock(optimizer: Optimizer) -> bool:
    if isinstance(optimizer, Optimizers):
        return all(map(is_stock, optimizer.members))
    return any(
        kind is not Optimizer and kind.__module__.startswith("torch.optim.")
        for kind in type(optimizer).__mro__
    )


def may_magnify_rounding(optimizer: Optimizer) -> bool:
    """One that whitens a matrix's gradient gives its rounding error the weight of a signal."""
    return runs_unknown_code(optimizer) or step_may_whiten(optimizer)


def step_may_whiten(optimizer: Optimizer) -> bool:
    """Whatever its hooks do."""
    homes = map(_home_of_step, members(optimizer))
    return any(home.endswith("muon") or not home.startswith("torch.optim.") for home in homes)


def safe_bound(optimizer: Optimizer) -> float:
    """The widest at which the cautious form is known not to harm it; 0 if there is none."""
    return 0.0 if runs_unknown_code(optimizer) else min(map(_safe_bound, members(optimizer)))


def _safe_bound(optimizer: Optimizer) -> float:
    """Near the rate that diverges, SGD and heavy momentum magnify any noise. So does a maximum."""
    if (kind := _home_of_step(optimizer).removeprefix("torch.optim.")) not in _BEAR_NOISE:
        return 0.0
    most = 0.0 if kind == "rmsprop" else _USUAL_MOMENTUM
    momentum = max(map(momentum_of, optimizer.param_groups))
    is_linear = kind in _LINEAR or max(map(_least_divisor, optimizer.param_groups)) > _USUAL_EPS
    return FINE_BOUND if is_linear or momentum > most or kind == "adamax" else SAFE_BOUND


def _least_divisor(group: Mapping[str, Any]) -> float:
    return max(float(group["eps"]), float(group.get("initial_accumulator_value", 0)) ** 0.5)


def momentum_of(group: Mapping[str, Any]) -> float:
    return float((group["betas"][0] if "betas" in group else group.get("momentum")) or 0)


def runs_unknown_code(optimizer: Optimizer) -> bool:
    if isinstance(optimizer, Optimizers):
        return any(map(runs_unknown_code, optimizer.members))
    if (inner := _unwrapped(optimizer)) is not optimizer:
        hooks = optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks
        return any(hooks) or runs_unknown_code(inner)
    return not _home_of_step(optimizer).startswith("torch.optim.") or _has_own_code(optimizer)


def _home_of_step(optimizer: Optimizer) -> str:
    return getattr(type(_unwrapped(optimizer)).step, "__module__", None) or ""


def _unwrapped(optimizer: Optimizer) -> Optimizer:
    home = getattr(type(optimizer).step, "__module__", "")
    return getattr(optimizer, _WRAPPERS[home]) if home in _WRAPPERS else optimizer


def may_stream(optimizer: Optimizer) -> bool:
    if isinstance(optimizer, Optimizers):
        return all(map(may_stream, optimizer.members))
    is_centred = isinstance(optimizer, optim.RMSprop) and any(
        group["centered"] for group in optimizer.param_groups
    )
    return not (is_centred or _home_of_step(optimizer) in _NEVER_STREAM or _has_own_code(optimizer))


def _has_own_code(optimizer: Optimizer) -> bool:
    """Whether the script adds to PyTorch's step, as to write a rate or mask the weights."""
    own = optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks
    common = _global_optimizer_pre_hooks, _global_optimizer_post_hooks
    hooks = [hook for each in (*own, *common) for hook in each.values()]
    code = (*hooks, optimizer.step) if is_stock(optimizer) else hooks
    homes = (getattr(each, "__module__", None) or "" for each in code)
    return not all(home.startswith(("torch.", "cotune.")) for home in homes)


def holds_weights(optimizer: Optimizer, weights: Sequence[Tensor]) -> bool:
    """After a step. One that steps from a copy, such as fp32 masters, would undo each landing."""
    weight = max((each.data for each in weights), key=_length).flatten()
    held = tensors_in(optimizer.state_dict())
    alike = (each.flatten() for each in held if each.numel() == weight.numel())
    return any(_length(each - weight) < _length(weight) / 2 for each in alike)


def names_its_decay(optimizer: Optimizer) -> bool:
    """If not, `matched` cannot keep a longer step from decaying the weights more."""
    return all("weight_decay" in group for group in optimizer.param_groups)


def moments_of(optimizer: Optimizer) -> Moments | None:
    """None unless a streaming pod can keep them as the pods' mean gradient would."""
    if not (kind := _MOMENTS.get(getattr(type(optimizer).step, "__module__", ""))):
        return None
    for group in optimizer.param_groups if kind.second else ():
        beta1, beta2 = group.get("betas") or (1, group.get("alpha", 1))
        # A centred moment less a square could turn negative.
        if group.get("centered") or min(beta2, beta1 if kind.is_maximum else 1) < _LEAST_BETA:
            return None
        # In bfloat16, a decay that cancels the gradient leaves a rest that cannot be foretold.
        types = _WIDE_TYPES if added_decay(kind, group) else _WIDE_TYPES | {torch.bfloat16}
        if not types.issuperset(map(attrgetter("dtype"), group["params"])):
            return None
    return kind


def added_decay(kind: Moments, group: Mapping[str, Any]) -> float:
    """The multiple of the weights that the optimizer adds to the gradient."""
    return (
        0.0 if group.get("decoupled_weight_decay", kind.decouples) else float(group["weight_decay"])
    )


def keeps_one_moment(optimizer: Optimizer) -> bool:
    return all(map(moments_of, members(optimizer)))


def has_long_momentum(optimizer: Optimizer) -> bool:
    groups = (group for each in members(optimizer) for group in each.param_groups)
    return min(map(momentum_of, groups)) >= _LONG_BETAS[0]


def has_short_memory(optimizer: Optimizer) -> bool:
    """Of its second moment."""
    return any(second < _LONGEST_SHORT_BETA for _, second in _betas(optimizer))


def forgets_fast(optimizer: Optimizer) -> bool:
    """With two short memories, matched moments are still mostly a pod's own noise."""
    return any(a < _LONG_BETAS[0] and b < _LONG_BETAS[1] for a, b in _betas(optimizer))


def _betas(optimizer: Optimizer) -> list[tuple[float, float]]:
    groups = (group for each in members(optimizer) for group in each.param_groups)
    return [(it.get("betas") or (0, it.get("alpha", 1)))[:2] for it in groups]


def first_state(kind: Moments, group: Mapping[str, Any], weights: Tensor) -> dict[str, Tensor]:
    """As PyTorch's first step makes it."""
    further = {"max_exp_avg_sq": "amsgrad", "momentum_buffer": "momentum"}
    names = kind.first, kind.second, *(name for name, key in further.items() if group.get(key))
    is_double = torch.get_default_dtype() == torch.float64 and not group.get("fused")
    count = torch.zeros((), dtype=torch.float64 if is_double else torch.float32)
    state = {"step": count} | ({"mu_product": count + 1} if "momentum_decay" in group else {})
    return state | {name: torch.zeros_like(weights.data) for name in names if name}


@contextmanager
def matched(optimizer: Optimizer, match: float) -> Iterator[None]:
    """Sets the options for a pod's step, which is then made `match` times as long."""
    changes = []
    for member in members(optimizer):
        key = "lr" if moments_of(member) else "weight_decay"  # The former needs no longer step.
        for group in member.param_groups:
            if base := group.get(key):
                group[key] = base * (1 / match)
                changes.append((group, key, base, group[key]))
    try:
        yield
    finally:
        for group, key, base, value in changes:
            if group[key] is value:  # Or else the step has written another.
                group[key] = base


def _length(tensor: Tensor) -> float:
    wide = torch.promote_types(tensor.dtype, torch.float32)
    return float(torch.linalg.vector_norm(tensor, dtype=wide))


def tensors_in(tree: object, only_real: bool = True) -> Iterator[Tensor]:
    """The dense ones."""
    if isinstance(tree, Tensor):
        if tree.layout == torch.strided and (tree.is_floating_point() or not only_real):
            yield tree
    elif isinstance(tree, Mapping | list | tuple):
        for branch in tree.values() if isinstance(tree, Mapping) else tree:
            yield from tensors_in(branch, only_real)
