"""The real lead and controller, joined by queues and a ledger that a test moves by hand."""

from itertools import count

import msgspec

from cotune.controller.core.controller import Controller
from cotune.controller.core.work import Collect, Done, Send, StepDown
from cotune.core.configuration import Grant, Reason, Setting, Stamp
from cotune.core.entries import Ending, Manifest, Shard
from cotune.core.jobs import FleetSpec, JobSpec, LinkSpec
from cotune.core.measurements import Measurement, Signals
from cotune.core.messages import Report
from cotune.core.transactions import Outcome, Transaction
from cotune.history import events
from cotune.lab.ledger import write
from cotune.tuning.policy import Assessment, Decision
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Acknowledged, Begin, Dismissed

SAFE, FAST, FASTER, BAD = Setting(32, 1), Setting(8, 1), Setting(4, 2), Setting(1, 1)
CAPACITY = 1000.0
OPEN = Grant(CAPACITY, 1.0)
WHY = Reason("test", "the test says so")


def spec_of(name, **changes):
    offered = (SAFE, FAST, FASTER, BAD)
    spec = JobSpec(
        name=name, offered=offered, default=SAFE, gradient_bytes=100, pod_sizes={0: 1, 1: 1}
    )
    return msgspec.structs.replace(spec, **{"harmless": changes.get("offered", offered)} | changes)


def fleet_of(cap=None, monitored=False, policy="test"):
    links = tuple(LinkSpec(pod, CAPACITY, fleet_cap=cap, monitored=monitored) for pod in (0, 1))
    return FleetSpec(links, policy=policy)


class Wishful:
    """A policy that asks for what the test wishes, unless it has seen that setting diverge."""

    def __init__(self, wishes):
        self.wishes = wishes
        self.banned, self.seen, self.causes = {}, {}, []

    def admit(self, now, spec, memory):
        kind = tuple[set[Setting], list[tuple[int, int]]]
        remembered = msgspec.json.decode(memory, type=kind) if memory else (set(), [])
        self.banned[spec.name], self.seen[spec.name] = remembered

    def retire(self, now, job):
        del self.banned[job], self.seen[job]

    def start(self, now, job, cause, step, jobs):
        self.causes.append(cause)
        wish = self._wish(job)
        return wish if wish and not wish.risky else Decision(job, SAFE, OPEN, WHY)

    def observe_step(self, now, measurement):
        self.seen[measurement.job].append((measurement.generation, measurement.step))
        if measurement.signals.loss != measurement.signals.loss:
            self.banned[measurement.job].add(measurement.setting)

    def observe_link(self, now, sample):
        pass

    def plan(self, now, jobs):
        return list(filter(None, map(self._wish, jobs)))

    def job_memory(self, job):
        return msgspec.json.encode((self.banned[job], self.seen[job][-100:]))

    def shared_memory(self):
        return b"shared"

    def restore_shared(self, now, memory):
        assert memory == b"shared"

    def assess(self, job, only=()):
        return [Assessment(setting, None, WHY) for setting in self.banned[job]]

    def _wish(self, job):
        wish = self.wishes.get(job)
        return wish if wish and wish.setting not in self.banned[job] else None


class Runner:
    """A job's lead, with all of its workers as one."""

    def __init__(self, world, spec):
        self.world, self.spec, self.name = world, spec, spec.name
        self.lead = world.lead_class(world.fleet.control_interval)
        self.configuration = self.stopped = None
        self.step_number, self.launch = 0, next(world.launches)
        self.heard, self.ran = [], []

    def do(self, work):
        world = self.world
        for item in work:
            if isinstance(item, Report):
                world.reports.append((self.name, item))
                self.last_report = item
                continue
            self.heard.append(item)
            if isinstance(item, Begin):
                self.configuration = item.configuration
                self.step_number = item.configuration.effective_step
                generation, after = item.configuration.generation, self.step_number - 1
                world.note(events.GenerationEntered, self.name, 0, generation, after, 0)
                recipe = self.spec.default, self.spec.harmless, self.spec.finite, self.launch
                world.note(events.RecipeDeclared, self.name, generation, *recipe)
                if item.configuration.why_empty:
                    self.run_empty_round(item.configuration)
            elif isinstance(item, Acknowledged):
                saved = item.checkpoint
                world.note(events.CheckpointAcknowledged, self.name, saved.generation, saved.step)
            elif isinstance(item, Dismissed):
                self.stopped, self.configuration = item.reason.code, None

    def run_empty_round(self, ran):
        stamp = Stamp(ran.generation, ran.effective_step, 0, ran.version)
        applied = events.RoundApplied(self.world.now, self.name, 0, stamp, ran.setting, 0)
        self.world.history.append(msgspec.structs.replace(applied, empty=True))
        self.request(self.lead.committed_empty_round().cause, ran.generation)

    def request(self, cause="first", after=0, doors=()):
        self.configuration = None
        token = next(self.world.tokens)
        self.world.note(events.GenerationAsked, self.name, self.launch, cause, after, self.spec)
        self.do(
            self.lead.request_generation(
                self.world.now, self.spec, cause, token, after, doors=doors
            )
        )

    def step(self, times=1, seconds=1.0, loss=2.0, skipped=False, own_steps=None):
        for _ in range(times):
            world, step, ran = self.world, self.step_number, self.configuration
            world.now += seconds
            self.ran.append((step, ran.version, ran.setting))
            stamp = Stamp(ran.generation, step, 0, ran.version)
            world.note(events.RoundApplied, self.name, 0, stamp, ran.setting, 0)
            signals = Signals(loss, None, ((ran.setting.bits, 0.1),), 0.01, own_steps=own_steps)
            measurement = Measurement(
                self.name,
                ran.generation,
                step,
                ran.version,
                ran.setting,
                seconds,
                0,
                0,
                (),
                signals,
                skipped,
            )
            world.note(events.StepMeasured, measurement)
            self.commit(measurement)

    def commit(self, measurement, every=None):
        """Return whether a snapshot is due."""
        (self.configuration, snapshot, _), work = self.lead.step(self.world.now, measurement, every)
        self.step_number += 1
        self.do(work)
        return snapshot

    def upload(self):
        """Snapshot the last step, and finish uploading it."""
        shard = Shard(f"{self.step_number - 1}", 1, "0")
        manifest = Manifest(self.configuration.generation, self.step_number - 1, (shard,))
        self.do(self.lead.uploaded(self.world.now, manifest))
        return manifest

    def checkpoint(self):
        manifest = self.upload()
        self.step(3)
        self.world.settle()
        return manifest

    def finish(self, outcome="finished", why=""):
        self.configuration = None
        self.do(self.lead.finish(self.world.now, Ending(outcome, why)))

    def heard_of(self, kind):
        return [item for item in self.heard if isinstance(item, kind)]


class World:
    def __init__(self, fleet=None, controller_class=Controller, lead_class=Lead, make_policy=None):
        self.fleet = fleet or fleet_of()
        self.controller_class, self.lead_class = controller_class, lead_class
        self.now = 0.0
        self.tokens, self.command_ids, self.launches = count(1), count(), count()
        self.ledger, self.wishes, self.runners = {}, {}, []
        self.make_policy = make_policy or (lambda: Wishful(self.wishes))
        self.history, self.collected, self.done = [], [], []
        self.reports, self.updates, self.writes = [], [], []
        self.elect()

    def note(self, kind, *fields):
        self.history.append(kind(self.now, *fields))

    def elect(self):
        """A new leader takes over. What the old one had in flight is lost, or fenced."""
        self.reports, self.writes = [], []
        self.policy = self.make_policy()
        self.controller = self.controller_class(self.fleet, self.policy, self.ledger, self.now)
        for runner in self.runners:
            runner.do(runner.lead.connected(self.now))

    def submit(self, name="job", after=0, doors=(), **changes):
        """`after` is the generation that a surviving worker was in."""
        runner = Runner(self, spec_of(name, **changes))
        self.runners.append(runner)
        runner.request(after=after, doors=doors)
        return runner

    def start(self, name="job", **changes):
        """A job that has committed a round, so can be changed."""
        runner = self.submit(name, **changes)
        self.settle()
        runner.step()
        self.settle()
        return runner

    def kill(self, runner):
        self.runners.remove(runner)
        self.controller.hung_up(self.now, runner.name, runner.last_report)
        self.controller.disconnected(runner.name)

    def exit(self, runner):
        """Its lead says goodbye, as after a signal."""
        runner.do(runner.lead.goodbye(self.now))
        self.settle()
        self.kill(runner)

    def wish(self, job, setting, grant=OPEN, risky=False):
        self.wishes[job.name] = Decision(job.name, setting, grant, WHY, risky)

    def change(self, job, setting, grant=OPEN, risky=False):
        """Wish for a change, and see it through to its first committed round."""
        self.wish(job, setting, grant, risky)
        self.tick()
        self.settle()
        job.step(2)
        self.settle()

    def tick(self):
        self.do(self.controller.tick(self.now))

    def command(self, command):
        self.do(self.controller.command(self.now, next(self.command_ids), command))

    def do(self, work):
        for item in work:
            match item:
                case Send():
                    self.updates.append(item)
                case Transaction():
                    self.writes.append(item)
                case Collect():
                    self.collected.append(item)
                case Done():
                    self.done.append(item.id)
                case StepDown():
                    self.elect()

    def deliver_report(self, name, report):
        self.do(self.controller.report(self.now, name, report))

    def deliver_update(self, send):
        for runner in self.runners:
            if runner.name == send.job:
                runner.do(runner.lead.receive(self.now, send.update))

    def apply(self, transaction):
        if not transaction.holds(self.ledger):
            return Outcome.CONFLICT
        for entry in write(self.ledger, transaction):
            self.note(events.EntrySaved, entry)
        return Outcome.SAVED

    def save(self):
        transaction = self.writes.pop(0)
        self.do(self.controller.written(self.now, transaction.id, self.apply(transaction)))

    def deliver_reports(self):
        while self.reports:
            self.deliver_report(*self.reports.pop(0))

    def deliver_updates(self):
        while self.updates:
            self.deliver_update(self.updates.pop(0))

    def settle(self):
        while self.reports or self.writes or self.updates:
            self.deliver_reports()
            if self.writes:
                self.save()
            self.deliver_updates()

    def log(self, name="job"):
        saved = [event.entry for event in self.history if isinstance(event, events.EntrySaved)]
        return [entry for entry in saved if entry.configuration.job == name]

    def kinds(self, name="job"):
        return [entry.kind for entry in self.log(name)]

    def newest(self, name="job"):
        return self.log(name)[-1].configuration
