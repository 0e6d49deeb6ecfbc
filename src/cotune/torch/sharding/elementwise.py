"""Which optimizers update each value by itself, and what they keep for it."""

from collections.abc import Mapping
from typing import Any

from torch import optim
from torch.optim import Optimizer

from cotune.torch.update.optimizers import runs_unknown_code

# These are one number for each parameter. All other state has the parameter's shape.
SCALARS = "step", "mu_product"

# The names of each one's state, with the option that turns it on.
_ADAM = {"step": "", "exp_avg": "", "exp_avg_sq": ""}
_STATE: dict[type, dict[str, str]] = {
    optim.Adadelta: {"step": "", "square_avg": "", "acc_delta": ""},
    optim.Adagrad: {"step": "", "sum": ""},
    optim.Adam: _ADAM | {"max_exp_avg_sq": "amsgrad"},
    optim.AdamW: _ADAM | {"max_exp_avg_sq": "amsgrad"},
    optim.Adamax: {"step": "", "exp_avg": "", "exp_inf": ""},
    optim.NAdam: _ADAM | {"mu_product": ""},
    optim.RAdam: _ADAM,
    optim.RMSprop: {
        "step": "",
        "square_avg": "",
        "momentum_buffer": "momentum",
        "grad_avg": "centered",
    },
    optim.SGD: {"momentum_buffer": "momentum"},
}


def has_elementwise_type(optimizer: Optimizer) -> bool:
    return type(optimizer) in _STATE


def is_elementwise(optimizer: Optimizer) -> bool:
    """And nothing is missed if its own `step` is never called."""
    kind = type(optimizer)
    if kind not in _STATE or runs_unknown_code(optimizer):
        return False
    # A scheduler wraps the step, only to note that it has been called.
    patched = vars(optimizer).get("step")
    is_schedulers = getattr(patched, "_wrapped_by_lr_sched", False)
    if patched and not (is_schedulers and patched.__wrapped__ is kind.step):
        return False
    groups = optimizer.param_groups
    return not any(it.get("differentiable") or it.get("capturable") for it in groups)


def state_names(optimizer: Optimizer, group: Mapping[str, Any]) -> tuple[str, ...]:
    needs = _STATE[type(optimizer)].items()
    return tuple(name for name, option in needs if not option or group[option])
