"""How long a job's steps take: its workers compute, and then a round crosses the spine.

Under local steps the last round's changes cross while they compute.
"""

from collections.abc import Callable
from functools import cache, partial

from cotune.core.configuration import Setting
from cotune.core.measurements import Parts, Transfer
from cotune.lab.costs import RoundCost, StepCost, round_cost, step_cost
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.scenario.replay import ComputeTimes
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.gateways import Gateways
from cotune.lab.simulator.world import World

# The votes go up the tree, and the verdict comes down. On a busy link they wait in its queue too.
VERDICT_S = 0.005


class Steps:
    """Runs one step at a time. The public fields describe it once `done` is called."""

    def __init__(
        self, world: World, job: ReplayJob, gateways: Gateways, done: Callable[[], None]
    ) -> None:
        self._clock = world.clock
        self._gateways = gateways
        self._done = done
        self._pods = job.pods_used
        self._queue_s = world.scenario.network.buffer if len(self._pods) > 1 else 0.0
        self._micro_batch_s, self._mean_compute_s = job.compute, 0.0
        self._overlap_s = job.stand_in.overlap_s
        self._compute_times = ComputeTimes(job, world.scenario.seed)
        self._cost_of = cache(partial(step_cost, job.stand_in, pod_sizes=job.pod_sizes.values()))
        self._round_of = partial(round_cost, job.stand_in, pod_sizes=job.pod_sizes.values())
        self._timer: Timer | None = None
        self._computed_at = self._trained_at = self._ready_at = self._crossing_since = 0.0
        self._local_steps = 0
        self._whole: StepCost
        self.cost: RoundCost
        self.began = self.compute_s = 0.0
        self.attempts = 1
        self.transfers: tuple[Transfer, ...] = ()

    def begin(self, setting: Setting, micro_batches: int, pause_s: float = 0.0) -> None:
        """`micro_batches` are those of the worker that has most."""
        self.began, self.attempts = self._clock.now + pause_s, 1
        self._whole = whole = self._cost_of(setting)
        self.cost = self._round_of(setting.bits)
        self._closing_s = whole.stream.landing_s if whole.stream else whole.update_s
        slowest, updates = self._compute_times.slowest_worker, setting.local_steps
        self._local_steps = updates * (updates > 1)
        self.compute_s = sum([slowest(micro_batches) for _ in range(updates)])
        self._mean_compute_s = self._micro_batch_s * setting.batches
        if updates > 1:
            beside_s = updates * (max(whole.exchange.least_s - self._overlap_s, 0) + whole.update_s)
            self._trained_at = self.began + self.compute_s + beside_s
            self._attempt(self.began)
        else:
            self._computed_at = self.began + self.compute_s
            self._attempt(self.began + max(self.compute_s - self._overlap_s, 0.0))

    def abort(self) -> None:
        self._clock.cancel(self._timer)
        self._gateways.end_crossing()

    def redo(self) -> None:
        """Try an aborted round again. Its gradient is not computed anew."""
        self.attempts += 1
        self._attempt(max(self._ready_at, self._clock.now))

    def _attempt(self, ready_at: float) -> None:
        self._ready_at = ready_at
        action = self._cross if self.cost.spine_bytes else self._await_verdict
        self._timer = self._clock.at(ready_at + self.cost.before_s, action)

    def _cross(self) -> None:
        self._crossing_since = self._clock.now
        self._gateways.cross(self.cost.wire_bytes, self._crossed)

    def _crossed(self) -> None:
        capped_s = self._gateways.end_crossing()
        sent, busy_s = int(self.cost.wire_bytes), self._clock.now - self._crossing_since
        self.transfers = tuple([Transfer(pod, sent, busy_s, capped_s) for pod in self._pods])
        self._await_verdict()

    def _await_verdict(self) -> None:
        summed_at = max(
            self._clock.now + self.cost.after_s,
            self._ready_at + self.cost.least_s,
            self._computed_at,
        )
        verdict_s = VERDICT_S + self._queue_s * self._gateways.meets_a_queue
        settled_at = max(summed_at + verdict_s, self._trained_at)
        self._timer = self._clock.at(settled_at + self._closing_s, self._done)

    @property
    def parts(self) -> Parts:
        """The spine's is what a link without limit would have saved."""
        whole, settled_at = self._whole, self._clock.now - self._closing_s
        unhindered_at = max(self._ready_at + self.cost.least_s, self._computed_at) + VERDICT_S
        unhindered_at = min(max(unhindered_at, self._trained_at), settled_at)
        updates_s = self._local_steps * whole.update_s
        exchange_s = max(unhindered_at - self.began - self.compute_s - updates_s, 0.0)
        # A real worker cannot tell the coding of local steps from their sums.
        coding_s = 0.0 if self._local_steps else min(self.cost.codec_s, exchange_s)
        mean_s = min(self._mean_compute_s, self.compute_s)
        return Parts(
            mean_s,
            self.compute_s - mean_s,
            exchange_s - coding_s,
            coding_s,
            settled_at - unhindered_at,
            updates_s + self._closing_s,
        )
