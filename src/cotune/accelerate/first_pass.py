"""A streamed step begins with the script's first forward pass that needs a gradient.

The script may evaluate or save while it holds the step's first batch. Until then its model has the
weights that all pods agree on, and from then on its pod's own.
"""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any

import torch
from torch.nn.modules.module import register_module_forward_pre_hook

from cotune.accelerate.job import AcceleratorJob
from cotune.torch import Step


class FirstPass:
    def __init__(self, job: AcceleratorJob) -> None:
        self._job, self._calls_modules = job, True
        self._unbegun: Step[Any] | None = None

    def next_batch(self, step: Step[Any]) -> Any:
        waits = self._calls_modules and step.setting.kind.pods_differ and not step.is_under_way
        self._unbegun = step if waits else None
        return step.next_batch(begins=not waits)

    @contextmanager
    def awaited(self) -> Iterator[None]:
        """While the script holds a batch. A hook on the model would get into its copies."""
        self._hook = self._unbegun and register_module_forward_pre_hook(self._before_forward)
        with self._hook or nullcontext():
            yield

    def has_ended(self) -> None:
        """A pass that called no module has used the agreed weights, so no later one waits."""
        if self._unbegun and not self._unbegun.is_under_way:
            self._calls_modules = False
            # No evaluation before such a pass could then show whether the target is met.
            self._unbegun.updater.needs_one_model |= self._job.goal.script_judges
        self._unbegun = None

    def _before_forward(self, *_: object) -> None:
        if not torch.compiler.is_compiling() and torch.is_grad_enabled() and self._unbegun:
            step, self._unbegun = self._unbegun, None
            step.begin()
            if self._hook:
                self._hook.remove()
