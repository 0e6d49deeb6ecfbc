"""How long a job's steps take: its workers compute, and then a round crosses the spine.

A streamed step waits only for its on-time bytes, behind the late ones of the step before. A
mirrored one deals the whole batch to as many workers of each pod as the smallest has, and waits for
no other pod. Nor does a rested one, which the first pod takes alone. A twinned one takes as long,
as twins share their workers' cores, but at least its own passes and a trip.
"""

from collections.abc import Callable
from functools import cache, partial

from cotune.core.configuration import Grant, Setting
from cotune.core.measurements import Parts, Transfer
from cotune.lab.costs import WIRE_OVERHEAD, StepCost, StreamCost, step_cost
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.scenario.replay import ComputeTimes
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.gateways import Gateways
from cotune.lab.simulator.outbox import Outbox
from cotune.lab.simulator.world import World
from cotune.worker.core.bit_rate import BitRate, floor_bits

# The votes go up the tree, and the verdict comes down. On a busy link they wait in its queue too.
VERDICT_S = 0.005
# A streamed step's vote and headers, as counted live.
_BALLOT_BYTES = 800


class Steps:
    """Runs one step at a time. The public fields describe it once `done` is called."""

    def __init__(
        self, world: World, job: ReplayJob, gateways: Gateways, done: Callable[[], None]
    ) -> None:
        self._clock = world.clock
        self._gateways = gateways
        self._done = done
        self._pods, self._places = job.pods_used, job.places
        self._queue_s = world.scenario.network.buffer if len(self._pods) > 1 else 0.0
        self._round_trip_s = world.scenario.network.round_trip if len(self._pods) > 1 else 0.0
        self._micro_batch_s, self._mean_compute_s = job.compute, 0.0
        self._overlap_s = job.stand_in.overlap_s
        self._compute_times = ComputeTimes(job, world.scenario.seed)
        self._cost_of = cache(partial(step_cost, job.stand_in, pod_sizes=job.pod_sizes.values()))
        self._state_bytes = job.checkpoint_bytes
        self._outbox, self._rate = Outbox(world.clock, gateways, self._round_trip_s), BitRate()
        self._spec, self.grant = job.spec(), Grant(0.0, 0.0)
        self._least_bits = self._spec.least_fitting_bits
        self._timer: Timer | None = None
        # With any twins' passes.
        self._all_s = 0.0
        self._computed_at = self._ready_at = 0.0
        # When the step would have been settled, on a link without limit.
        self._unhindered_at = 0.0
        # Of the last streamed step: its time apart from the spine, and when it posted its bytes.
        self._own_s = self._posted_at = 0.0
        self._setting: Setting | None = None
        self._is_uniting = False
        self._cost: StepCost
        self.began = self.compute_s = self.streamed_bits = 0.0
        self.attempts = 1
        self.transfers: tuple[Transfer, ...] = ()

    def begin(self, setting: Setting, micro_batches: int, pause_s: float = 0.0) -> None:
        """`micro_batches` are those of the worker that has most."""
        before, self._setting = self._setting, setting
        self._begin = partial(self.begin, setting, micro_batches, pause_s)
        was, kind = (before or setting).kind, setting.kind
        self._is_uniting = was.pods_differ > kind.pods_differ or was.rests > kind.rests
        if self._is_uniting:  # One pod's state goes to the others, between two steps.
            self._outbox.post(WIRE_OVERHEAD * self._state_bytes, self._unite)
            return
        self.began, self.attempts = self._clock.now + pause_s, 1
        self._cost = self._cost_of(setting)
        places = self._places(setting.kind)
        self.compute_s = self._compute_times.slowest_worker(places * micro_batches)
        self._mean_compute_s = self._micro_batch_s * places * setting.accumulation
        self._all_s = self.compute_s
        if kind.predicts:
            self.compute_s /= places
            self._all_s = max(self._all_s, self.compute_s + self._round_trip_s / 2)
        self._computed_at = self.began + self._all_s
        self._attempt(self.began + max(self._all_s - self._overlap_s * (not kind.predicts), 0.0))

    def abort(self) -> None:
        self._clock.cancel(self._timer)
        self._outbox.clear()

    def redo(self) -> None:
        """Try an aborted round again. Its gradient is not computed anew."""
        if self._is_uniting:
            return self._begin()
        self.attempts += 1
        self._attempt(max(self._ready_at, self._clock.now))

    def _unite(self) -> None:
        self._outbox.take_usage()
        self._begin()

    def _attempt(self, ready_at: float) -> None:
        exchange, stream = self._cost.exchange, self._cost.stream
        self._ready_at = ready_at
        self._unhindered_at = max(ready_at + exchange.least_s, self._computed_at)
        if stream:
            posted_at = self._unhindered_at + self._cost.update_s + stream.coding_s
            self._unhindered_at = posted_at + stream.least_s
            self._timer = self._clock.at(posted_at, self._stream, stream)
        else:
            self._timer = self._clock.at(ready_at + exchange.before_s, self._sum)

    def _sum(self) -> None:
        assert self._setting
        exchange = self._cost.exchange
        if self._setting.kind.keeps_off_spine:
            self.transfers = (Transfer(self._pods[0], 0, 0.0, 0.0, self._round_trip_s),)
            done_at = self._unhindered_at + VERDICT_S + self._closing_s
            self._timer = self._clock.at(done_at, self._done)
        else:
            self._outbox.post(exchange.wire_bytes, partial(self._settle, exchange.after_s))

    def _stream(self, stream: StreamCost) -> None:
        setting, outbox = self._setting, self._outbox
        assert setting
        now = self._clock.now
        floor = floor_bits(self._spec.gradient_bytes, len(self._pods), self.grant, self._own_s)
        self.streamed_bits = self._rate.choose(setting.bits, 0.0, self._least_bits, floor)
        on_time, late = setting.parts(self.streamed_bits)
        self._own_s, self._posted_at = now - self.began + stream.landing_s, now
        bytes_a_bit = WIRE_OVERHEAD * (stream.on_time_bytes + stream.late_bytes) / setting.bits
        outbox.post(on_time * bytes_a_bit, partial(self._settle, 0.0))
        outbox.post(
            bytes_a_bit and late * bytes_a_bit + _BALLOT_BYTES, behind=on_time * bytes_a_bit
        )

    def _settle(self, after_s: float) -> None:
        sent, busy_s, capped_s = self._outbox.take_usage()
        pods = self._pods if sent else ()
        usage = int(sent), busy_s, capped_s, self._round_trip_s
        self.transfers = tuple([Transfer(pod, *usage) for pod in pods])
        # A sum of more than two pods goes to its owners, and comes back.
        trips_s = self._round_trip_s / (2 if self._cost.stream or len(self._pods) == 2 else 1)
        verdict_s = VERDICT_S + trips_s + self._queue_s * self._gateways.meets_a_queue
        settled_at = max(self._clock.now + after_s, self._unhindered_at) + verdict_s
        if self._cost.stream:
            self._rate.crossed(busy_s + verdict_s - VERDICT_S)
            self._rate.observe(self._own_s, self._posted_at + VERDICT_S + trips_s, settled_at)
        self._timer = self._clock.at(settled_at + self._closing_s, self._done)

    @property
    def _closing_s(self) -> float:
        return self._cost.stream.landing_s if self._cost.stream else self._cost.update_s

    @property
    def parts(self) -> Parts:
        """The spine's is what a link without limit would have saved."""
        cost, now = self._cost, self._clock.now
        spine_s = max(now - self._closing_s - self._unhindered_at - VERDICT_S, 0.0)
        exchange_s = max(now - self._computed_at - spine_s - cost.update_s, 0.0)
        streamed_s = cost.stream.coding_s + cost.stream.landing_s if cost.stream else 0.0
        coding_s = min(cost.exchange.codec_s + streamed_s, exchange_s)
        mean_s = min(self._mean_compute_s, self._all_s)
        stragglers_s = self._all_s - mean_s
        return Parts(mean_s, stragglers_s, exchange_s - coding_s, coding_s, spine_s, cost.update_s)
