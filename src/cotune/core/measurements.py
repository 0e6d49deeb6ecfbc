"""What workers and link monitors report. The tuner sees nothing else."""

from typing import Any

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Setting

_FIRST_WINDOW_BYTES = 10 * 1448


class Transfer(Struct, frozen=True, array_like=True):
    """What one pod of a job sent over its spine link in one step."""

    pod: int
    sent_bytes: int
    # Time with bytes waiting to cross.
    busy_s: float
    # The part of `busy_s` in which the ceiling, and not the link, set the pace.
    capped_s: float = 0.0
    # With no queue.
    round_trip_s: float = 0.0


def trips_s(sent_bytes: Any, round_trip_s: float) -> Any:
    """What distance adds to `busy_s`: a transfer starts small, and doubles in each round trip."""
    return round_trip_s * np.log2(2 + 2 * sent_bytes / _FIRST_WINDOW_BYTES)


class Signals(Struct, frozen=True, array_like=True):
    """What a step showed about learning. Any of it may be absent or far off."""

    # None where no sample counted; NaN once the job has diverged.
    loss: float | None
    # In units of the global batch at accumulation 1.
    noise_scale: float | None = None
    # (bits, the variance that coding adds to a value, over its own). Workers measure the rung that
    # they run, and a replay gives every rung's.
    codec_errors: tuple[tuple[float, float], ...] = ()
    # By the schedule, without the factor for the batch.
    learning_rate: float | None = None
    # Only 0.4.0 and before gave this, and nothing reads it.
    slowdown: float | None = None
    # The steps that the owner's own loop would have made by now. A replay has no such loop.
    own_steps: float | None = None
    # In this step or an earlier one, however the rate was set.
    rate_has_fallen: bool = False
    # The script may set the rate by a count of its own, which another batch would put out of step
    # with the job's budget.
    counts_steps: bool = False
    # As the script has reported it since the last step.
    held_out_loss: float | None = None
    # The job's last step was skipped for its data, and not for the weights that it leaves.
    ends_sound: bool = False
    # The loss or the update has just spiked, and only further steps can show what comes of that.
    unproven: bool = False
    # How often, so far, what a streaming pod had not landed could not be kept.
    dropped_distances: int = 0
    # Only 0.5.1 and before gave this, and nothing reads it.
    is_sparse: bool = False
    # For each value: what the bounded coder's payloads really took, or what the lead streamed.
    sent_bits: float | None = None
    # On how many pods it may stream, or 0. None before this launch's first verdict.
    cleared_pods: int | None = None
    # What a streamed step sends on time beyond its setting's bits, to keep its drift in budget.
    bought_bits: float = 0.0
    # Of those, the bits that it should go on needing, at any streamed setting.
    needed_bits: float = 0.0
    # How long the lead's script waited for a core in a twinned step.
    queued_s: float = 0.0


class Parts(Struct, frozen=True, array_like=True):
    """Where a round's time went. They add up to the whole, so work that was hidden is in none."""

    # The mean worker's micro-batches, slowed by whatever ran beside them.
    compute_s: float
    # From then until the slowest worker's are done.
    stragglers_s: float
    # Then the exchange: moving bytes inside pods, with the votes; coding; waiting for other pods.
    pod_s: float
    coding_s: float
    spine_s: float
    # The update, and all else that a worker does by itself, such as the script between steps.
    update_s: float


class Measurement(Struct, frozen=True, array_like=True):
    """One committed step of one job. It holds no time of day, as clocks may disagree."""

    job: str
    generation: int
    step: int
    version: int
    setting: Setting
    # From the start of the first micro-batch to the end of the update.
    step_s: float
    # The slowest worker's micro-batches, all together.
    compute_s: float
    # Encoding and decoding that the step had to wait for.
    codec_s: float
    transfers: tuple[Transfer, ...]
    signals: Signals
    # A gradient was not finite, so no worker updated its weights.
    skipped: bool = False
    attempts: int = 1
    # They add up to `step_s`.
    parts: Parts | None = None
    # Only 0.2.0 gave this: the updates of a round of local steps that was cut short.
    updates: int | None = None
    # The lead adds these for the controller: its steady clock, and the time since its last step.
    clock: float | None = None
    since_s: float | None = None
    # Since the generation's last step: the time in which the lead's process did not run.
    paused_s: float = 0.0
    # The rank whose micro-batches ended last, and its host, if the others waited long for it.
    slowest: tuple[int, str] | None = None

    @property
    def codec_error(self) -> float | None:
        return dict(self.signals.codec_errors).get(self.setting.gradient_bits)

    @property
    def is_spoiled(self) -> bool:
        """Skipped, and not merely so that a loss scale can shrink."""
        return self.skipped and self.signals.loss is None


class LinkSample(Struct, frozen=True):
    """A spine link's counters over the last `seconds`, in its busier direction."""

    pod: int
    seconds: float
    total_bytes: float
    # The fleet's part of `total_bytes`, where the counters tell it apart.
    fleet_bytes: float | None = None
    dropped_packets: int = 0
