"""The controller's world with the real collector, over S3 servers that a test can look into."""

import functools
from functools import partial

import torch
from msgspec.structs import replace

from cotune.controller.collector import Collector, Listeners, Stores
from cotune.controller.core import records
from cotune.controller.core.controller import Controller
from cotune.controller.core.status import job_status
from cotune.controller.core.work import Delete, Reserve, Seed
from cotune.core.entries import Manifest
from cotune.storage.checkpoints.wholeness import with_life
from cotune.torch.checkpoint import snapshots
from tests.controller.core.world import World, fleet_of
from tests.storage.test_store import run


def with_store(test):
    """Gives an async test a maker of worlds that share one store, as its first argument."""

    @functools.wraps(partial(test, None))
    def in_a_loop(**arguments):
        run(lambda store, ends: test(partial(StoredWorld, store, ends[0].objects), **arguments))

    in_a_loop.__name__ = test.__name__
    return in_a_loop


class StoredWorld(World):
    def __init__(self, store, objects, kept=None):
        self.store, self.objects = lambda job: store(f"{job}/"), objects
        # The leader cannot reach the store, though workers can.
        self.is_cut_off = False
        fleet = replace(fleet_of(), ended_jobs_kept=kept)
        super().__init__(fleet, partial(Controller, has_store=True))

    def elect(self):
        self.collected = []
        super().elect()
        controller = self.controller
        listeners = Listeners(
            lambda job, found: self.do(controller.surveyed(self.now, job, found)),
            lambda _: None,
            controller.spares,
            controller.emptied,
            lambda _: None,
        )
        stores = Stores(lambda job: self.store(job)._backend.buckets[0]._access, b"key")
        self.collector = Collector(stores, listeners, controller.era)
        self.collector.add = self.collected.append

    async def rest(self):
        """Until nothing is owed to the ledger or the store."""
        for _ in range(2):
            self.tick()
            self.settle()
            while self.collected and not self.is_cut_off:
                await self.collector._collect(self.collected.pop(0))
                self.settle()
            for runner in self.runners:
                runner.do(runner.lead.connected(self.now))
            self.settle()

    async def fail_over(self):
        self.elect()
        for turn in self.controller.to_review():
            await self.collector.review([turn])
            await self.rest()
        await self.rest()

    async def restore(self, backup):
        # As etcd gives it, in the order of its keys.
        self.ledger = dict(sorted(backup.items())) | {records.ERA: b"%d" % next(self.tokens)}
        await self.fail_over()

    async def survey(self, name):
        found = await self.collector.survey(name, self.controller.record(self.now, name))
        self.do(self.controller.surveyed(self.now, name, found))
        return found

    async def order(self, command, surveys=False):
        self.now += 1
        found = await self.survey(command.job) if surveys else None
        self.do(self.controller.command(self.now, next(self.command_ids), command, found))
        await self.rest()

    async def launch(self, name):
        runner = self.submit(name)
        await self.rest()
        return runner

    async def upload(self, name, generation, step, own_step=None, life=None):
        """A snapshot that differs from every other."""
        progress = {"batches_seen": float(own_step or step), "loss_sum": float("nan")}
        weights = torch.tensor([next(self.tokens)])
        shards = snapshots.pack({"progress": progress, "parts": {"model": {"w": weights}}})
        last = snapshots.bundle(step, {0: b"own"})
        parts = shards, last if life is None else with_life(last, life)
        put = partial(self.store(name).put, generation, step)
        return Manifest(generation, step, tuple([await put(part) for part in parts]))

    async def checkpoint(self, runner, steps, own_step=None):
        runner.step(steps)
        generation, step = runner.configuration.generation, runner.step_number - 1
        manifest = await self.upload(runner.name, generation, step, own_step)
        runner.do(runner.lead.uploaded(self.now, manifest))
        runner.step(3)
        await self.rest()
        return manifest

    async def end(self, runner):
        runner.finish()
        await self.rest()
        self.kill(runner)

    async def train(self, name, steps=10):
        """Returns its last checkpoint."""
        runner = await self.launch(name)
        manifest = await self.checkpoint(runner, steps)
        await self.end(runner)
        return manifest

    async def fork(self, name, step=5):
        await self.order(Reserve(name), surveys=True)
        await self.order(Seed(name, await self.upload(name, 0, step), step), surveys=True)

    async def delete(self, name):
        await self.order(Delete(name))

    async def resumes_from(self, name):
        """The checkpoint that a launch begins with, if it is whole; or why none begins."""
        runner = await self.launch(name)
        self.kill(runner)
        if runner.stopped:
            return runner.stopped
        manifest = runner.lead._entry.checkpoint
        return manifest if manifest and self.holds(manifest) else None

    def holds(self, manifest):
        return all(shard.key in self.objects for shard in manifest.shards)

    def status(self, name):
        return job_status(self.controller.find(self.now, name), self.now)

    @property
    def names(self):
        return {*self.controller.jobs, *self.controller.archived}
