"""What a twin does: another rank's micro-batches, step after step, in the script's own loop."""

import os
from collections.abc import Iterator, Mapping
from contextlib import suppress
from multiprocessing.queues import Queue as ProcessQueue
from queue import Full, Queue
from typing import Any, NamedTuple

import torch

from cotune.core.configuration import Setting
from cotune.torch import groups
from cotune.torch.checkpoint.state import Progress
from cotune.torch.engines.engine import Engine
from cotune.torch.generators import States
from cotune.torch.learner import Learner
from cotune.torch.tensors.buffers import Value
from cotune.torch.twins import room
from cotune.torch.twins.process import Process, Weights
from cotune.worker.trainer import Assignment


class Order(NamedTuple):
    """For one step, whose weights have been published."""

    setting: Setting
    assignment: Assignment
    progress: Progress
    scaler: dict[str, Any]
    # Those that have changed since the last order.
    buffers: Mapping[str, Value]
    # As in the `Learner`. It fills as the worker makes its passes.
    heard: dict[object, Any]
    # Of the generators that this rank's passes draw from.
    states: States


class Answer(NamedTuple):
    """The gradient is complete. A None follows once the twin is ready for the next order."""

    # Of the generators that have moved.
    states: States
    peak_bytes: int


class Twin(Engine):
    """It exists only in the copy, where it carries the steps."""

    def __init__(
        self, learner: Learner[Any], rank: int, process: Process, weights: Weights
    ) -> None:
        self._learner, self._rank, self._process, self._weights = learner, rank, process, weights
        # The generators as the step began, until it has answered.
        self._before: States | None = None

    def steps(self) -> Iterator[tuple[Engine, Setting]]:
        """The passes of each are to be made before the next. Leaving these ends the process."""
        learner, data = self._learner, self._learner.batches
        try:
            self._weights.adopt()
            groups.stand_alone()
            _wait_for_no_queue()
            learner.rank, learner.is_twin = self._rank, True
            buffers, last = learner.buffers.present(), None
            learner.gradients.add_up_in(self._process.gradient)
            while order := self._process.receive():
                if last in (None, order.progress.step):
                    data.stand_in(self._rank)
                else:
                    data.step_done()
                learner.assignment, learner.state.progress = order.assignment, order.progress
                last, buffers = order.progress.step, {**buffers, **order.buffers}
                learner.heard = order.heard
                learner.buffers.write(buffers)
                if learner.loss_scale.scaler:
                    learner.loss_scale.scaler.load_state_dict(order.scaler)
                torch.clear_autocast_cache()  # The script may have entered it around its loop.
                data.set_states(order.states)
                self._before = data.states()
                yield self, order.setting
                self.end_backward()
                self._process.send(None)
        finally:
            os._exit(0)

    def end_backward(self) -> None:
        """It answers as soon as it can, as a trainer's script may go on for long after that."""
        learner, before, self._before = self._learner, self._before, None
        if before is not None:
            learner.gradients.end(unscale=1 / learner.loss_scale.value)
            moved = dict(learner.batches.states().items() - before.items())
            self._process.send(Answer(moved, room.peak_bytes()))


def _wait_for_no_queue() -> None:
    """The thread that empties one, as a logger's does, is not in a twin."""
    stock = Queue.put

    def put(queue: Queue[Any], item: object, *_: Any, **__: Any) -> None:
        with suppress(Full):
            stock(queue, item, block=False)

    Queue.put = put  # type: ignore[method-assign,assignment]
    Queue.join = ProcessQueue.put = lambda *_, **__: None  # type: ignore[method-assign,assignment]
