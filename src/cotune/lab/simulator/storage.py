"""One job's checkpoints in the store."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from cotune.core.entries import Manifest, Shard
from cotune.lab.costs import WIRE_OVERHEAD, checkpoint_cost
from cotune.lab.scenario.cursor import Cursor
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.gateways import Gateways
from cotune.lab.simulator.world import World

# What the store itself takes for a checkpoint, and the wait before trying it again.
STORE_S = 0.5


class Snapshot(NamedTuple):
    cursor: Cursor = Cursor()
    digest: int = 0
    credit: float = 0.0


class Storage:
    """Moves one checkpoint at a time. The store works while a majority of its nodes do."""

    def __init__(self, world: World, job: ReplayJob, gateways: Gateways) -> None:
        self._world = world
        self._job = job
        self._gateways = gateways
        store_pod = world.scenario.network.store_pod
        self.cost = checkpoint_cost(job.stand_in, job.checkpoint_bytes, job.pod_sizes, store_pod)
        # Each with the time at which it was stored.
        self._held: dict[Manifest, tuple[Snapshot, float]] = {}
        self._timer: Timer | None = None

    def upload(
        self, generation: int, step: int, state: Snapshot, done: Callable[[Manifest | None], None]
    ) -> None:
        key = f"{self._job.name}/{generation}/{step}"
        shard = Shard(key, self._job.checkpoint_bytes, f"{state.digest:x}")
        self._move(True, partial(self._stored, Manifest(generation, step, (shard,)), state, done))

    def download(
        self, manifest: Manifest | None, done: Callable[[Snapshot], None], lost: Callable[[], None]
    ) -> None:
        if manifest is None:
            done(Snapshot())
        elif manifest in self._held and self._world.store.has_lost(self._held[manifest][1]):
            self._timer = self._world.clock.after(STORE_S, lost)
        elif self._world.store.majority_up and manifest in self._held:
            self._move(False, partial(done, self._held[manifest][0]))
        else:
            self._timer = self._world.clock.after(STORE_S, self.download, manifest, done, lost)

    def abandon(self) -> None:
        self._world.clock.cancel(self._timer)
        self._gateways.abandon_checkpoint()

    def collect(self, acknowledged: Manifest) -> None:
        held = self._held.items()
        self._held = {each: state for each, state in held if each.step >= acknowledged.step}

    def _move(self, upload: bool, done: Callable[[], None]) -> None:
        size = self._job.checkpoint_bytes * WIRE_OVERHEAD
        copy = self._gateways.copy_checkpoint
        own_s = self.cost.pause_s + self.cost.upload_s if upload else self.cost.load_s
        self._timer = self._world.clock.after(STORE_S + own_s, copy, size, upload, done)

    def _stored(
        self, manifest: Manifest, state: Snapshot, done: Callable[[Manifest | None], None]
    ) -> None:
        if self._world.store.majority_up:
            self._held[manifest] = state, self._world.clock.now
        done(manifest if manifest in self._held else None)
