"""A live job whose precision changes as often as it can, under delays and controller failovers."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest import mock

from msgspec.structs import replace

from cotune.cluster import Cluster, Node
from cotune.cluster.node import run_node
from cotune.collective.arrivals import Arrivals
from cotune.core.configuration import Grant, Reason, Setting, Stamp
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.labels import Label
from cotune.history.check import check
from cotune.history.events import GenerationEntered, RoundAborted, RoundApplied
from cotune.history.files import read_history
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.policy import Decision, JobView
from cotune.worker import run_worker
from cotune.worker.core.mirror import SUMS_DIFFER
from cotune.worker.placement import Placement
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Applied, Commit
from rigs.explorer import broken
from rigs.live import LINK, Live
from rigs.toy import Toy, toy_spec

VALUES = 1024
# The error that each precision may make, relative to the sum.
TOLERANCE: dict[float, float] = {32: 0.0, 16: 0.01, 8: 0.05, 4: 0.4, 2: 1.0, 1: 2.0}
SPEC = toy_spec(TOLERANCE, VALUES)
# Rarely enough for the job to go on mirroring.
SLIP_EVERY, MISS_EVERY = 120, 16
INTERVAL_S = 0.05
HANG_S = 90.0
# Time for every worker to log the round that it is in.
LOGGING_S = 2.0
# In each step, across the whole job, about this many arrivals are held up; and as many frames come
# a second time, some steps later. About one attempt in twenty is aborted.
DELAYS_PER_STEP, LONGEST_DELAY_S, LONGEST_ECHO_S, ABORTS_PER_STEP = 2.0, 0.03, 1.0, 0.05


def _way(setting: Setting) -> tuple[float, str]:
    return setting.bits, setting.landing


class Switching(FixedPolicy):
    def __init__(self, name: str, fleet: FleetSpec) -> None:
        super().__init__(fleet, SPEC.default)
        self._random = random.Random(0)

    def plan(self, now: float, jobs: Mapping[str, JobView]) -> list[Decision]:
        decisions = []
        for name, view in jobs.items():
            if view.changeable:
                way, offered = _way(view.current.setting), self._specs[name].offered
                others = [each for each in offered if _way(each) != way]
                others = [each for each in others if each.landing] or others
                grant, reason = Grant(LINK, LINK), Reason("switching", "for a change")
                decisions.append(Decision(name, self._random.choice(others), grant, reason))
        return decisions


def switching_node(cluster: Cluster, node: Node) -> None:
    with mock.patch("cotune.controller.leader.make_policy", Switching):
        run_node(cluster, node)


class Switched(Toy):
    def __init__(self, rank: int, workers: int, switches: int, wrong_file: Path) -> None:
        super().__init__(rank, workers, steps=0, values=VALUES)
        self._switches, self._wrong_file, self._slipped = switches, wrong_file, -SLIP_EVERY
        self._twinned: set[int] = set()

    def slip(self, step: int) -> float:
        if self.assignment.twinned:  # In one pod, and in all.
            self._twinned.add(step)
            turn = len(self._twinned) % MISS_EVERY
            return turn == 1 or (turn == MISS_EVERY // 2 and self.rank == self.workers - 1)
        is_due = self.assignment.mirrors and step >= self._slipped + SLIP_EVERY
        self._slipped = step if is_due else self._slipped
        return is_due and self.rank == self.workers - 1

    async def apply(self, commit: Commit) -> Applied:
        self.tolerance = TOLERANCE[self.configuration.setting.bits]
        applied = await super().apply(commit)
        if self.wrong:
            with self._wrong_file.open("a") as file:
                print(self.rank, self.wrong.pop(), file=file)
        return replace(applied, finished=self.configuration.version > self._switches)


@contextlib.contextmanager
def unruly_network(placement: Placement) -> Iterator[None]:
    """Each worker gets about two frames and two messages a step."""
    draw = random.Random(placement.rank).random
    chance = DELAYS_PER_STEP / (4 * placement.workers)
    on_frame, on_message = Arrivals.on_frame, Rounds.on_message

    def later(seconds: float, call: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(seconds * draw(), call)

    def deliver(call: Callable[[], None]) -> None:
        later(LONGEST_DELAY_S, call) if draw() < chance else call()

    def frame(
        arrivals: Arrivals, peer: int, stamp: Stamp, label: Label, payload: memoryview
    ) -> None:
        call = partial(on_frame, arrivals, peer, stamp, label, memoryview(bytearray(payload)))
        deliver(call)
        if draw() < 2 * chance:
            later(LONGEST_ECHO_S, call)
        if draw() < ABORTS_PER_STEP / (2 * placement.workers):
            arrivals.on_break(peer, "the test says so")
            # As after a real break. A link that stayed down would leave only pings to vouch for it.
            arrivals.on_link(peer)

    def message(*arguments: Any) -> None:
        deliver(partial(on_message, *arguments))

    with (
        mock.patch.object(Arrivals, "on_frame", frame),
        mock.patch.object(Rounds, "on_message", message),
    ):
        yield


def switching_worker(
    placement: Placement, switches: int, build: str | None, wrong_file: Path, spec: JobSpec
) -> None:
    trainer = Switched(placement.rank, placement.workers, switches, wrong_file)
    with unruly_network(placement), getattr(broken, build)() if build else contextlib.nullcontext():
        asyncio.run(run_worker(placement, spec, trainer))


async def _fail_over(live: Live, every: float, done: list[int]) -> None:
    """Kill the leading replica after each `every` switches, and start it again."""
    while True:
        version = live.newest.configuration.version if live.newest else 0
        leader = await live.ledger.leader(10) if version >= (len(done) + 0.5) * every else None
        if leader is not None:
            node = live.cluster.nodes_of("controller")[leader]
            live.kill(node)
            done.append(leader)
            await asyncio.sleep(1.0)
            live.start_node(node)
        await asyncio.sleep(0.05)


async def _ends(live: Live, workers: int, wrong_file: Path) -> bool:
    """False if the job hangs. A wrong sum settles the matter, so it ends the wait."""
    newest, changed_at = None, time.monotonic()
    while any(live.processes[rank].is_alive() for rank in range(workers)):
        if wrong_file.stat().st_size:
            await asyncio.sleep(LOGGING_S)
            break
        if live.newest != newest:
            newest, changed_at = live.newest, time.monotonic()
        if time.monotonic() - changed_at > HANG_S:
            return False
        await asyncio.sleep(0.2)
    return True


async def run_switches(
    live: Live,
    workers: int,
    switches: int,
    failovers: int,
    build: str | None = None,
    mirrors: bool = False,
    twins: bool = False,
) -> dict[str, Any]:
    """`build` names a function in `rigs.explorer.broken`. Half the versions may mirror or twin."""
    spec = toy_spec(TOLERANCE, VALUES, mirrors=mirrors, twins=twins)
    wrong_file = live.folder / "wrong-sums"
    killed: list[int] = []
    wrong_file.touch()
    async with live.running():
        began = time.monotonic()
        for placement in await live.placements(workers, checkpoint_every=5.0):
            live.start(
                placement.rank, switching_worker, placement, switches, build, wrong_file, spec
            )
        faults = asyncio.create_task(_fail_over(live, switches / failovers, killed))
        ended = await _ends(live, workers, wrong_file)
        faults.cancel()
        failed = sum(bool(live.processes[rank].exitcode) for rank in range(workers))
        seconds = time.monotonic() - began

    events = read_history(live.history)
    leads = [event for event in events if getattr(event, "rank", None) == 0]
    rounds = [event for event in leads if isinstance(event, RoundApplied)]
    verdict, aborts = check(events), [it for it in events if isinstance(it, RoundAborted)]
    return {
        "workers": workers,
        "seconds": round(seconds, 1),
        "steps": len(rounds),
        "switches": sum(_way(old.setting) != _way(new.setting) for old, new in pairwise(rounds)),
        "mismatches": len({it.stamp.step for it in aborts if it.why == SUMS_DIFFER}),
        "twinned_steps": sum(bool(it.gradients) for it in rounds),
        "misses": sum(len(it.gradients) == 1 for it in rounds),
        "deferrals": sum(entry.kind == "deferral" for entry in live.entries.values()),
        "aborts": sum(isinstance(event, RoundAborted) for event in leads),
        "generations": sum(isinstance(event, GenerationEntered) for event in leads),
        "failovers": len(killed),
        "rounds_compared": verdict.evidence["one-version"],
        "hung": not ended,
        "failed_workers": failed,
        "wrong_sums": len(wrong_file.read_text().splitlines()),
        "violations": len(verdict.violations),
        "first_violation": next(map(str, verdict.violations), None),
    }


def switches_live(folder: Path, **options: Any) -> dict[str, Any]:
    return asyncio.run(run_switches(Live(folder, INTERVAL_S, switching_node), **options))


def is_clean(result: Mapping[str, Any]) -> bool:
    return not any(result[key] for key in ("hung", "failed_workers", "wrong_sums", "violations"))
