"""A job's training history in a bounded size: runs of rounds at one setting, and what they showed.

Progress is counted in micro-batches a worker, as the owner's recipe would have needed them. Loss
curves are close to straight in its logarithm, the *phase*, so that is the axis of every fit.
"""

import math
from itertools import accumulate, takewhile

from msgspec import Struct

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement

# Bounds a job's memory to about 3 kB.
MOST_BLOCKS = 32
# A block ends when it has added this much phase.
BLOCK_PHASE = 0.1
# Gives the first step a finite phase.
PROGRESS_OFFSET = 4.0
# A loss or signal past this has blown up, and its square soon would overflow.
LARGEST = 1e30


def phase_of(progress: float) -> float:
    return math.log(progress + PROGRESS_OFFSET)


class Mean(Struct, array_like=True, gc=False):
    """A running mean, which becomes a moving one after `memory` values."""

    value: float = math.nan
    count: float = 0

    def add(self, value: float, memory: float = math.inf, count: float = 1) -> None:
        if not self.count:
            self.value, self.count = value, count
        elif count:
            self.count += count
            self.value += (value - self.value) * count / min(self.count, memory)


class Block(Struct, array_like=True, gc=False):
    """Consecutive rounds at one setting."""

    setting: Setting
    last_step: int
    rounds: int
    # The newest estimate of the progress that they made together.
    progress: float
    loss: Mean
    noise_scale: Mean
    learning_rate: Mean

    @property
    def batches(self) -> int:
        return self.rounds * self.setting.batches

    @property
    def loss_batches(self) -> float:
        """The batches that its loss is the mean of."""
        return self.setting.batches * self.loss.count

    def absorb(self, later: "Block") -> None:
        self.last_step = later.last_step
        self.rounds += later.rounds
        self.progress += later.progress
        for ours, theirs in zip(self.means, later.means, strict=True):
            ours.add(theirs.value, count=theirs.count)

    @property
    def means(self) -> tuple[Mean, ...]:
        return self.loss, self.noise_scale, self.learning_rate


class Trace(Struct, array_like=True):
    # The last may still be growing.
    blocks: list[Block] = []
    # Progress made before the first block that is still kept.
    origin: float = 0.0
    progress: float = 0.0
    # A worker's micro-batches so far.
    batches: int = 0
    # Of the loss that one micro-batch a worker reports.
    loss_variance: float = 0.0
    highest_rate: float = 0.0
    # Stored traces have a place for this, but nothing reads it.
    codec_errors: dict[float, Mean] = {}
    pods: int = 2
    is_finite: bool = False

    @property
    def loss(self) -> float:
        """The latest; infinite before any."""
        return next(
            (each.loss.value for each in reversed(self.blocks) if each.loss.count), math.inf
        )

    @property
    def stay(self) -> list[Block]:
        """The blocks since the last switch."""
        return list(
            takewhile(lambda each: each.setting == self.blocks[-1].setting, self.blocks[::-1])
        )

    @property
    def is_cooling(self) -> bool:
        """Whether the learning rate has left its peak."""
        return bool(self.blocks) and self.blocks[-1].learning_rate.value < 0.9 * self.highest_rate

    def add(self, step: Measurement, progress: float) -> bool:
        """Take in a round that made about this much progress. Returns whether it began a block."""
        blocks, signals = self.blocks, step.signals
        last = blocks[-1] if blocks else None
        if not self.progress:  # It may have been resumed from an export.
            self.origin = self.progress = self.batches = (step.step - 1) * step.setting.accumulation
        is_new = (
            last is None
            or last.setting != step.setting
            or (last.batches > BLOCK_PHASE * (self.batches + PROGRESS_OFFSET) and last.rounds > 1)
        )
        if is_new:
            if len(blocks) >= MOST_BLOCKS:
                self._shorten()
            blocks.append(Block(step.setting, 0, 0, 0.0, Mean(), Mean(), Mean()))
        block = blocks[-1]
        block.last_step = step.step
        block.rounds += 1
        block.progress += progress
        self.progress += progress
        self.batches += step.setting.batches
        values = signals.loss, signals.noise_scale, signals.learning_rate
        for mean, value in zip(block.means, values, strict=True):
            if value is not None and abs(value) < LARGEST:
                mean.add(value)
        if block.learning_rate.value > self.highest_rate:
            self.highest_rate = block.learning_rate.value
        return is_new

    def revise(self, progress: list[float]) -> None:
        """Take new estimates for the first blocks."""
        for block, made in zip(self.blocks, progress, strict=False):
            block.progress = made
        self.progress = self.origin + sum(block.progress for block in self.blocks)

    def edges(self) -> list[float]:
        """The phase at which each block begins, and then that at which the last ends."""
        made = accumulate((block.progress for block in self.blocks), initial=self.origin)
        return [phase_of(each) for each in made]

    def rewind(self, step: int) -> None:
        """Forget what came after `step`, as the job has gone back to it."""
        self.batches -= sum(block.batches for block in self.blocks)
        while self.blocks and (block := self.blocks[-1]).last_step > step:
            kept = block.rounds - (block.last_step - step)
            if kept <= 0:
                self.blocks.pop()
                continue
            # Its mean loss belongs to steps that are gone, but the kept steps' progress stands.
            block.progress *= kept / block.rounds
            block.rounds, block.last_step, block.loss = kept, step, Mean()
        if step == 0:
            self.origin = 0.0
        self.revise([])
        self.batches += sum(block.batches for block in self.blocks)

    def _shorten(self) -> None:
        """Merge the pair that is narrowest for its age; failing that, drop the oldest block."""
        edges, blocks = self.edges(), self.blocks
        pairs = [
            (width / (edges[-1] - edges[index + 1] + width), index)
            for index, block in enumerate(blocks[:-2])
            if block.setting == blocks[index + 1].setting
            and 0 < (width := edges[index + 2] - edges[index]) <= 5 * BLOCK_PHASE
        ]
        if pairs:
            _, index = min(pairs)
            blocks[index].absorb(blocks.pop(index + 1))
        else:
            self.origin += blocks.pop(0).progress
