"""What `prepare` gives for a model where stock would wrap that in DDP."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

from torch import nn
from torch.nn.parallel import DistributedDataParallel


class Wrapper(DistributedDataParallel):
    """Every way to unwrap DDP works on it. It exchanges nothing, as the job does that."""

    __getstate__, __setstate__ = nn.Module.__getstate__, nn.Module.__setstate__

    def __init__(self, module: nn.Module) -> None:
        nn.Module.__init__(self)
        self.module = module

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.module(*args, **kwargs)

    def no_sync(self) -> AbstractContextManager[None]:  # type: ignore[override]
        return nullcontext()

    def __getattr__(self, name: str) -> Any:
        """Unlike DDP, it also has the model's own attributes."""
        module = nn.Module.__getattr__(self, "module")
        if name.startswith("__"):
            raise AttributeError(name)
        return module if name == "module" else getattr(module, name)
