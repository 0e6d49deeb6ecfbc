"""The trainer's `training_step`, with its loss weighed as the stock loop would weigh it.

The stock loop tells the model the number of labels in the whole step, on all workers, which takes
an exchange. Here the model is told what that would be if every micro-batch were like this one. If
it divides by that, the job weighs the micro-batch by its labels, and otherwise like any other.
"""

from collections import deque
from typing import Any
from unittest.mock import patch

from torch import Tensor, nn

from cotune.torch import Step


class Passes:
    def __init__(self, trainer: Any, model: nn.Module, epoch_batches: int) -> None:
        self._trainer, self._model, self._epoch_batches = trainer, model, epoch_batches
        # None until the first pass. Many models accept the number of labels, and ignore it.
        self._divides: bool | None = None

    def run(self, step: Step[Any], inputs: Any, number: int) -> int:
        """The step begins at the epoch's micro-batch `number`. Returns any tokens counted."""
        trainer, args = self._trainer, self._trainer.args
        own = args.gradient_accumulation_steps
        batches = max(1, min(own, self._epoch_batches - number // own * own))
        labels, tokens = self._count(inputs)
        in_step = None
        if labels is not None:
            workers = args.world_size if args.average_tokens_across_devices else 1
            in_step = labels.clamp(min=1).float() * batches * workers
            in_step.requires_grad_(self._divides is None)

        def backward(loss: Tensor, **_: Any) -> None:
            if in_step is not None and self._divides is None:
                self._divides = _depends_on(loss, in_step)
            count = float(labels) if labels is not None and (self._divides or not labels) else 1
            step.backward(loss * (batches * count), count=count)

        trainer.current_gradient_accumulation_steps = batches
        trainer.accelerator.sync_gradients = not step.has_more
        with patch.object(trainer.accelerator, "backward", backward):
            trainer.training_step(self._model, inputs, in_step)
        trainer.current_flos += float(trainer.floating_point_ops(inputs))
        return tokens

    def _count(self, inputs: Any) -> tuple[Tensor | None, int]:
        """Labels and input tokens, on this worker alone."""
        trainer = self._trainer
        with (
            patch.object(trainer.accelerator, "gather", lambda own: own),
            patch.object(trainer.state, "num_input_tokens_seen", 0),
        ):
            _, labels = trainer.get_batch_samples(iter([inputs]), 1, trainer.args.device)
            trainer._track_num_input_tokens(inputs)
            return labels, trainer.state.num_input_tokens_seen


def _depends_on(loss: Tensor, leaf: Tensor) -> bool:
    nodes: deque[Any] = deque([loss.grad_fn])
    seen = set()
    while nodes:
        node = nodes.popleft()
        if getattr(node, "variable", None) is leaf:
            return True
        if node is not None and node not in seen:
            seen.add(node)
            nodes.extend(earlier for earlier, _ in node.next_functions)
    return False
