"""What a script may ask of its job. docs/options.md describes each option."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

from torch.amp.grad_scaler import GradScaler
from torch.distributed import ProcessGroup

from cotune.core.configuration import MIRROR, REST, TWIN
from cotune.core.errors import InputError
from cotune.core.inputs.files import suggest
from cotune.core.jobs import DEFAULT_MAX_ACCUMULATION, Mode
from cotune.core.terms import Limits, Target, Trend
from cotune.torch.checkpoint.state import Stateful
from cotune.torch.generators import Generator
from cotune.torch.update.rates import Scaling
from cotune.torch.update.updater import Goal
from cotune.tuning.limits import Pin, is_number, require_mode, require_positive
from cotune.worker.core.outliers import OUTLIER_FACTOR
from cotune.worker.placement import QUORUM

_WHOLE = (
    "max_samples",
    "max_steps",
    "epochs",
    "accumulation",
    "max_accumulation",
    "max_global_batch",
    "max_local_steps",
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
    steady_rate: bool | None = None
    mirror: bool | None = None
    # Spares uneven or unlike pods a slow link. It is off as a resting rank runs none of its loop.
    # Turn it on if only rank 0 evaluates and stops the job. See journal/rest.md.
    rest: bool = False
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
    tokenizer: Any = None
    stage: str | None = None
    keep: Collection[str] = ()
    fitted_schedule: bool | None = None
    stateful_schedule: bool | None = None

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
        for name in "tolerance", "extra_training":
            share = getattr(self, name)
            if share is not None and not (is_number(share) and 0 <= share <= 1):
                raise InputError(f"{name} is a share from 0 to 1, as 0.05 is for 5%; not {share!r}")
        least, target = self.min_bits, self.target_loss
        if least is not None and not (isinstance(least, int | float) and least >= 0):
            raise InputError(f"min_bits must be a number, 0 or more, not {least!r}")
        if target is not None and not (is_number(target) and not math.isnan(target)):
            raise InputError(f"target_loss must be a number, not {target!r}")
        if not is_number(self.weight):
            raise InputError(f"weight must be a number above 0, not {self.weight!r}")
        if not isinstance(self.family, str | None):
            raise InputError(f"family must be a string, not {self.family!r}")
        words = "fitted_schedule", "stateful_schedule", "steady_rate", "mirror"
        said = [it for it in words if getattr(self, it) is not None]
        for name in "iid_data", "average_weights", "rest", *said:
            if not isinstance(value := getattr(self, name), bool):
                raise InputError(f"{name} is True or False, not {value!r}")
        if isinstance(self.pin, Sequence) and MIRROR in self.pin:
            if self.mirror is False:
                raise InputError("the job is pinned to mirror, but mirror=False forbids that")
            self.mirror = True
        if isinstance(self.pin, Sequence) and TWIN in self.pin and self.mirror is not None:
            raise InputError("a job that is pinned to twins takes no `mirror`")
        self.rest |= isinstance(self.pin, Sequence) and REST in self.pin
        if self.rest and (self.state or self.quorum == 1):
            raise InputError("no pod can rest in a job that needs all ranks: quorum=1, or `state`")
        if not (self.stage is None or (self.stage and isinstance(self.stage, str))):
            raise InputError(f"stage is a name for this part of the training, not {self.stage!r}")
        self.keep = [self.keep] if isinstance(self.keep, str) else self.keep
        if {*self.keep} - {"buffers", "generators", "step"} and not self.stage:
            raise InputError("keep says what a new stage takes from the last, so it needs `stage`")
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
    def _lr_may_lag(self) -> bool:
        return self.has_budget and self.stateful_schedule is None

    def require_word_on_lr(self) -> None:
        """An `lr` that counts steps would fall behind the budget at a larger batch."""
        is_tuned = (self.max_accumulation or self.max_global_batch) and not self.pin
        if is_tuned and self._lr_may_lag:
            raise InputError(
                "the batch may change, so the job must know what lr follows. Pass "
                "stateful_schedule=False if only its argument, or True if also a count of your own"
            )

    @property
    def goal(self) -> Goal:
        ends = self.target_loss, self.max_samples, self.epochs
        return Goal(*ends, self.stop_at_target, self.max_steps)

    def limits(
        self,
        global_micro_batch: int | None,
        rate: Trend,
        has_lr: bool = False,
        counts: bool = False,
    ) -> Limits:
        """Given a step's samples at accumulation 1, where the loader tells."""
        largest = self.max_accumulation
        if self.max_global_batch is not None:
            if global_micro_batch is None:
                raise InputError(
                    "max_global_batch needs a loader with a batch_size; use max_accumulation"
                )
            largest = largest or max(DEFAULT_MAX_ACCUMULATION, self.accumulation)
            largest = min(largest, self.max_global_batch // global_micro_batch)
        if self.steady_rate is not None:
            rate = "holds" if self.steady_rate else "falls"
        target: Target = "training" if self.stop_at_target else "held-out"
        return Limits(
            target="none" if self.target_loss is None else target,
            has_budget=self.has_budget,
            rate=rate,
            is_pinned=bool(self.pin),
            min_bits=self.min_bits,
            max_accumulation=largest,
            max_local_steps=self.max_local_steps,
            tolerance=self.tolerance,
            extra_training=self.extra_training,
            average_weights=self.average_weights,
            may_count_steps=(has_lr and self._lr_may_lag) or (counts and not self.has_budget),
            mirror=self.mirror,
            rest=self.rest,
        )

    def length(
        self, own: int, global_micro_batch: int | None, epoch_batches: int | None
    ) -> int | None:
        """The steps that the job takes at its `own` accumulation, where its loader tells."""
        ends = []
        if self.max_samples and global_micro_batch:
            ends.append(math.ceil(self.max_samples / (own * global_micro_batch)))
        if self.max_steps:
            ends.append(math.ceil(self.max_steps * self.accumulation / own))
        if self.epochs and epoch_batches:
            ends.append(self.epochs * math.ceil(epoch_batches / own))
        if self.extra_training and not ends:
            budget = "max_steps, or epochs or max_samples with a loader that has a length"
            raise InputError(f"extra_training lengthens a budget, so it needs {budget}")
        return min(ends, default=None)
