"""A job's training history in a bounded size: runs of steps at one setting, with their mean loss.

Progress is counted in uncompressed steps at the reference accumulation. Loss curves are close to
straight in its logarithm, the *phase*, so that is the axis on which everything is fitted.
"""

import math

from msgspec import Struct

from cotune.core.configuration import Setting

# Added to progress before the logarithm, so that the first steps have a finite phase.
PROGRESS_OFFSET = 3.0
MAX_BLOCKS = 32
# A block wider than this in phase would hide the curve's bend.
_WIDEST_MERGE = 0.45


def phase_of(progress: float) -> float:
    return math.log(progress + PROGRESS_OFFSET)


class Block(Struct, array_like=True):
    """Consecutive steps at one setting."""

    setting: Setting
    last_step: int
    steps: int
    loss: float
    # Steps that reported a loss; `loss` is their mean.
    losses: int
    # Logarithms of the signals, or NaN where there were none.
    noise_scale: float
    codec_error: float
    # The newest estimate of the progress that these steps made together.
    progress: float

    def absorb(self, later: "Block") -> None:
        share = later.steps / (self.steps + later.steps)
        self.losses += later.losses
        self.loss += (later.loss - self.loss) * later.losses / max(1, self.losses)
        self.noise_scale = _blend(self.noise_scale, later.noise_scale, share)
        self.codec_error = _blend(self.codec_error, later.codec_error, share)
        self.last_step = later.last_step
        self.steps += later.steps
        self.progress += later.progress


def _blend(old: float, new: float, share: float) -> float:
    if math.isnan(old) or math.isnan(new):
        return new if math.isnan(old) else old
    return old + (new - old) * share


class Trace(Struct, array_like=True):
    blocks: list[Block] = []
    # Progress made before the first block that is still kept.
    origin: float = 0.0
    # Variance of one step's reported loss at accumulation 1.
    loss_variance: float = 0.0
    first_loss: float | None = None

    @property
    def progress(self) -> float:
        return self.origin + sum(block.progress for block in self.blocks)

    def append(self, block: Block) -> None:
        self.blocks.append(block)
        if self.first_loss is None and block.losses:
            self.first_loss = block.loss
        if len(self.blocks) > MAX_BLOCKS:
            self._shorten()

    def rewind(self, step: int) -> None:
        """Forget what came after `step`, as the job has gone back to it."""
        while self.blocks and self.blocks[-1].last_step > step:
            block = self.blocks[-1]
            kept = block.steps - (block.last_step - step)
            if kept <= 0:
                self.blocks.pop()
                continue
            # Its mean loss belongs to steps that are gone, but the kept steps' progress stands.
            block.progress *= kept / block.steps
            block.steps, block.last_step, block.losses = kept, step, 0
        if not self.blocks and step == 0:
            self.origin = 0.0

    def _shorten(self) -> None:
        """Merge the pair that is narrowest for its age; failing that, drop the oldest block."""
        edges, progress = [phase_of(self.origin)], self.origin
        for block in self.blocks:
            progress += block.progress
            edges.append(phase_of(progress))
        pairs = [
            (width / (edges[-1] - edges[index + 1] + width), index)
            for index, block in enumerate(self.blocks[:-2])
            if block.setting == self.blocks[index + 1].setting
            and 0 < (width := edges[index + 2] - edges[index]) <= _WIDEST_MERGE
        ]
        if pairs:
            _, index = min(pairs)
            self.blocks[index].absorb(self.blocks.pop(index + 1))
        else:
            self.origin += self.blocks.pop(0).progress
