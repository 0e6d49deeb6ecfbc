"""What is known of an optimizer by its class."""

from torch import optim

_NORMALISING = optim.Adam, optim.AdamW, optim.Adamax, optim.NAdam, optim.RMSprop, optim.Adagrad


def ignores_scale(optimizer: optim.Optimizer) -> bool:
    """Whether its step is the same for gradients that are all twice as large."""
    is_decoupled = isinstance(optimizer, optim.AdamW)
    adds_decay = not is_decoupled and any(it.get("weight_decay") for it in optimizer.param_groups)
    return isinstance(optimizer, _NORMALISING) and not adds_decay
