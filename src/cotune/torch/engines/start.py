"""What a job goes back to before its first checkpoint, or before its stage's first."""

from typing import Any

import msgspec

from cotune.core.errors import CotuneError
from cotune.torch.checkpoint import snapshots
from cotune.torch.learner import Learner, Offer


class _StartOffer(Offer, omit_defaults=True):
    # The updates that its giver's state holds.
    step: int = 0


class AgreedStart:
    """Each rank's own first state, with the weights, buffers and order that one gave to all."""

    def __init__(self, learner: Learner[Any]) -> None:
        self._learner = learner
        self._agreed: Offer | None = None
        # That state has been loaded, and no generation has opened from it since.
        self.is_loaded = False

    def spill(self) -> snapshots.Spilled:
        return snapshots.Spilled(self._learner.state.lend_all())

    def note(self, anew: bool = False) -> snapshots.Spilled:
        state = self._learner.state
        if anew or not state.origin:
            state.origin = None  # The old one goes first, for room.
            state.origin = self.spill()
        return state.origin

    def offer(self) -> bytes | None:
        """As any generation opens."""
        if (packed := self._learner.offer_start()) is None:
            return None
        own, step = Offer.unpack(packed), self._learner.state.progress.step
        given = (self.is_loaded and self._agreed) or own
        of_data = own.doubted, own.seed, own.order
        offer = _StartOffer(given.buffers, given.next_opening, *of_data, step)
        return msgspec.msgpack.encode(offer)

    def adopt(self, packed: bytes) -> None:
        offer = msgspec.msgpack.decode(packed, type=_StartOffer)
        if (step := self._learner.state.progress.step) != offer.step:
            raise CotuneError(
                f"rank {self._learner.rank} would begin after step {step}, and another after step "
                f"{offer.step}. Launch all ranks again, with the same options"
            )
        self._learner.adopt_start(packed)
        if self.is_loaded:
            self._agreed, self.is_loaded = offer, False
