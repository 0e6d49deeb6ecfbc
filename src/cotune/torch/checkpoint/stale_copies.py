"""A new stage loads its weights only after the script has built objects that may copy them."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch.tensors.memory import on_host
from cotune.torch.update.optimizers import tensors_in

_SAMPLE = 256


@contextmanager
def refusing_stale_copies(
    weights: Sequence[Tensor], holders: Callable[[], Mapping[str, object]]
) -> Iterator[None]:
    """Around a load of the weights. Each of the `holders` is a tree of tensors, by its name."""
    before = defaultdict(list)
    for weight in tensors_in([*weights]):
        sample = _sample(weight)
        if (sample != sample[:1]).any():  # A moment may begin as any constant.
            before[weight.numel()].append((weight, sample))
    yield
    replaced = {
        size: [(old, new) for it, old in alike if not torch.equal(old, new := _sample(it))]
        for size, alike in before.items()
    }
    own = set(map(id, weights))
    for name, tree in holders().items():
        for held in (it for it in tensors_in(tree) if id(it) not in own):
            sample = _sample(held)
            for pair in replaced.get(held.numel(), ()):
                is_old, is_new = (torch.equal(sample, it.to(held.dtype).double()) for it in pair)
                if is_old and not is_new:
                    raise InputError(
                        f"the {name} holds a copy of the weights that the new stage has replaced "
                        "with the checkpoint's. Run `cotune export`, and load its "
                        "model.safetensors before you build that; or name it in `keep`"
                    )


def _sample(tensor: Tensor) -> Tensor:
    values = on_host(tensor.detach()).flatten()
    return values[:: len(values) // _SAMPLE + 1].to(torch.float64, copy=True)
