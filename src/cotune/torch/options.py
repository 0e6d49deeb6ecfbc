"""What a script may ask of its job. docs/options.md describes each option."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

from torch.amp.grad_scaler import GradScaler
from torch.distributed import ProcessGroup

from cotune.core.errors import InputError
from cotune.core.inputs.files import suggest
from cotune.core.jobs import Mode
from cotune.torch.checkpoint.state import Stateful
from cotune.torch.generators import Generator
from cotune.torch.limits import Limits, Pin, require_mode, require_positive
from cotune.torch.update.rates import Scaling
from cotune.torch.update.updater import Goal
from cotune.worker.core.outliers import OUTLIER_FACTOR
from cotune.worker.placement import QUORUM

_WHOLE = (
    "max_samples",
    "max_steps",
    "epochs",
    "accumulation",
    "max_accumulation",
    "max_global_batch",
)
_REAL = "max_grad_norm", "weight", "checkpoint_every", "outlier_factor", "quorum"


@dataclass(kw_only=True)
class Options:
    pod_group: ProcessGroup | None = None
    # When to end.
    target_loss: float | None = None
    stop_at_target: bool = True
    held_out_target: float | None = None
    max_samples: int | None = None
    max_steps: int | None = None
    epochs: int | None = None
    # The update.
    accumulation: int = 1
    lr_scaling: Scaling = "auto"
    max_grad_norm: float | None = None
    scaler: GradScaler | None = None
    outlier_factor: float = OUTLIER_FACTOR
    # What the tuner may do.
    tolerance: float | None = None
    extra_training: float | None = None
    iid_data: bool = False
    average_weights: bool = True
    mode: Mode = "full"
    pin: Pin | None = None
    min_bits: float | None = None
    max_accumulation: int | None = None
    max_global_batch: int | None = None
    max_local_steps: int | None = None
    weight: float = 1.0
    family: str | None = None
    # Checkpoints.
    seed: int | None = None
    state: Mapping[str, Stateful | Generator] | None = None
    shared: Mapping[str, Stateful] | None = None
    checkpoint_every: float = 600.0
    quorum: float = QUORUM
    resume: str | Path | None = None
    stage: str | None = None
    keep: Collection[str] = ()
    fitted_schedule: bool | None = None

    @classmethod
    def of(cls, given: Mapping[str, Any]) -> "Options":
        known = [each.name for each in fields(cls)]
        if unknown := sorted(given.keys() - known):
            raise InputError(f"there is no option {unknown[0]!r}; {suggest(unknown[0], known)}")
        return cls(**given)

    def __post_init__(self) -> None:
        require_mode(self.mode)
        require_positive(int, **{name: getattr(self, name) for name in _WHOLE})
        require_positive(float, **{name: getattr(self, name) for name in _REAL})
        said = ["fitted_schedule"] * (self.fitted_schedule is not None)
        for name in "iid_data", "average_weights", *said:
            if not isinstance(value := getattr(self, name), bool):
                raise InputError(f"{name} is True or False, not {value!r}")
        if not (self.stage is None or (self.stage and isinstance(self.stage, str))):
            raise InputError(f"stage is a name for this part of the training, not {self.stage!r}")
        if self.keep and not self.stage:
            raise InputError("keep says what a new stage takes from the last, so it needs `stage`")
        self.keep = [self.keep] if isinstance(self.keep, str) else self.keep
        if self.quorum > 1:
            raise InputError(f"quorum is a share of the workers, at most 1, not {self.quorum!r}")
        if (target := self.held_out_target) is not None:
            if self.target_loss is not None:
                raise InputError("pass target_loss or held_out_target, not both")
            if not (isinstance(target, int | float) and math.isfinite(target)):
                raise InputError(f"held_out_target is a finite number, not {target!r}")
            self.target_loss, self.stop_at_target = target, False

    @property
    def has_budget(self) -> bool:
        return bool(self.epochs or self.max_samples or self.max_steps)

    @property
    def goal(self) -> Goal:
        ends = self.target_loss, self.max_samples, self.epochs
        return Goal(*ends, self.stop_at_target, self.max_steps)

    def limits(self, global_micro_batch: int | None) -> Limits:
        batch = self.max_accumulation, self.max_global_batch, global_micro_batch
        terms = self.max_local_steps, self.tolerance, self.extra_training
        return Limits(self.accumulation, self.pin, self.min_bits, *batch, *terms)
