"""What is forced, barred or measured holds only under the conditions that it came from."""

import math

from cotune.controller.core.status import job_status
from cotune.controller.core.work import Freeze, Pin, Weigh
from cotune.core.configuration import Reason, Setting
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import LinkSample, Measurement, Signals
from cotune.tuning.learning.knowledge import encode
from cotune.tuning.policies import make_policy
from cotune.tuning.policy import Decision
from tests.controller.core.test_rules import run
from tests.controller.core.world import FAST, FASTER, OPEN, SAFE, World
from tests.tuning.toy import OFFERED, Model, Student, spec


def test_a_pin_that_a_relaunch_forbids_neither_stops_tuning_nor_shows():
    job = (world := World()).start()
    world.command(Pin("job", FASTER))
    run(world)
    job.finish()
    world.settle()
    world.start(offered=(SAFE, FAST), harmless=(SAFE, FAST))
    held = world.controller.jobs["job"]
    assert (held.view(frozen=False).pinned, job_status(held, world.now).pinned) == (None, None)


def test_an_ended_jobs_weight_shows_after_a_failover():
    job = (world := World()).start()
    world.command(Weigh("job", 50))
    world.settle()
    job.finish()
    world.settle()
    world.elect()
    assert job_status(world.controller.jobs["job"], world.now).weight == 50


def test_a_freeze_does_not_end_a_trial_at_the_setting_that_stalled():
    job = (world := World()).start()
    world.change(job, FAST)
    leaving = Decision("job", FASTER, OPEN, Reason("stalled", ""), True, "evidence", failed=(FAST,))
    world.controller.tuner.policy.plan = lambda *_: [leaving]
    run(world)
    assert job.configuration.setting == FASTER
    world.elect()
    world.command(Freeze(True))
    run(world)
    assert job.configuration.setting == SAFE


def test_a_new_stages_higher_loss_is_no_stall():
    student, coarse = Student(Model(steps=60), recipe="one"), Setting(1.0, 1)
    student.train(coarse, until=1)
    memory = encode(student.belief.memory)
    student.knowledge.retire("job")
    student.belief = student.knowledge.admit(spec(recipe="two"), memory)
    student.progress = 0.0
    student.train(coarse, until=0.9)
    assert not student.belief.memory.failures


def test_a_relaunched_job_is_not_its_own_relative():
    student = Student(Model(steps=60), recipe="one")
    student.train(Setting(1.0, 1), until=1)
    memory = encode(student.belief.memory)
    student.knowledge.retire("job")
    family = student.knowledge.admit(spec(recipe="one"), memory).family
    assert family is student.belief.family
    (only,) = family.all_histories()
    assert only.trace.batches == student.belief.memory.trace.batches > 0


def test_a_job_does_not_open_where_a_relative_of_another_recipe_diverged():
    policy = make_policy("joint", FleetSpec((LinkSpec(0, 1e6), LinkSpec(1, 1e6))))
    offered, opened = (*OFFERED, *(Setting(it, 1, landing="split") for it in (0.35, 1.0))), []
    for pod in 0, 1:
        policy.observe_link(0.0, LinkSample(pod, 1.0, 0.0, 0.0))
    for name in "ab":
        policy.admit(
            0.0, spec(name, family="kin", recipe=name, offered=offered).placed({0: 1, 1: 1}), None
        )
        opened.append(policy.start(0.0, name, "first", 0, {}).setting)
        policy.observe_step(
            0.0, Measurement(name, 1, 1, 1, opened[-1], 1, 1, 0, (), Signals(math.nan))
        )
        policy.start(0.0, name, "diverged", 0, {})
        policy.retire(0.0, name)
    assert opened[0].bits == 0.35 < opened[1].bits
