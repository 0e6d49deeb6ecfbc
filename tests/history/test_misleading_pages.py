"""What the live page and the report get wrong."""

import pytest
from msgspec.structs import replace

from cotune.controller import live
from cotune.controller.core.records import KEPT_ENTRIES
from cotune.controller.core.work import Override
from cotune.core.configuration import Reason, Setting
from cotune.core.overrides import Overrides
from cotune.core.terms import Limits
from cotune.history.events import Regrouped
from cotune.history.report.page import render
from cotune.history.report.runs import content_of
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.policy import Decision
from rigs.explorer.cluster import Restless
from rigs.toy import JOB, toy_spec
from tests.controller.core.world import FASTER, World
from tests.controller.test_recent import stopped
from tests.lab.explorer.test_open_bugs import fails
from tests.lab.explorer.test_stories import calm, no_trials  # noqa: F401
from tests.lab.scenario.test_budgets import loaded


@fails("its generation has the cause of one that a worker has joined")
def test_the_live_page_does_not_take_a_change_of_terms_for_a_late_worker(monkeypatch):
    def spec(**given):
        return replace(toy_spec(**given), limits=Limits().plain)

    def choose(policy, job, risky):
        return Decision(job, Setting(32, 1), policy.grant(), Reason("always", ""))

    def change_terms():
        leader = world.cluster.leader
        command = Override(JOB, Overrides(mirror=False))
        leader._perform(leader.controller.command(leader._now(), 1, command))

    def look():
        leader, entries = world.cluster.leader, world.cluster.entries
        pages.append(
            live.Recent(0.0).content(leader.controller, leader._now(), "", lambda _: entries)
        )

    monkeypatch.setattr("rigs.explorer.world.toy_spec", spec)
    monkeypatch.setattr(Restless, "_choose", choose)
    world, pages = calm(steps=100), []
    world.network.latency = 0.3
    world.at(12, change_terms)
    world.at(25, look)
    assert world.run()
    assert ["terms" in it.why for it in world.of(Regrouped)] == [True]
    if any("worker to join" in it.text for it in pages[0].faults):
        pytest.fail("no worker was awaited")


@fails("it has none until the relaunch")
def test_the_live_page_has_a_fault_for_a_job_whose_script_has_raised():
    page = stopped()
    assert page.jobs[0].state == "stopped"
    if not page.faults:
        pytest.fail("it lists none")


@fails("decisions are read from the entries that the ledger still keeps")
def test_the_live_page_keeps_a_decision_that_checkpoints_have_pushed_out_or_says_so():
    def page():
        kept = world.log()[-KEPT_ENTRIES:]
        return live.Recent(0.0).content(world.controller, world.now, "", lambda _: kept)

    (job := (world := World()).start()).step(3)
    world.change(job, FASTER)
    job.step(3)
    world.settle()
    before = page()
    assert len(before.decisions) == 2
    for _ in range(KEPT_ENTRIES):
        job.step()
        job.checkpoint()
        world.settle()
    assert len(world.log()) > KEPT_ENTRIES + 2
    if len((after := page()).decisions) < 2 and after.notes == before.notes:
        pytest.fail("a decision has gone, with no note")


@fails("the simulator makes up a curve for it")
def test_a_simulated_job_with_only_a_budget_is_shown_with_no_loss_or_target(tmp_path):
    [job] = content_of(simulate(loaded(tmp_path, {"max_steps": 10}), "joint")).jobs
    assert job.steps
    if job.target_loss is not None or any(it.loss is not None for it in job.steps):
        pytest.fail(f"it has a target of {job.target_loss}, and a loss of {job.steps[0].loss}")


def cut_short(folder, at, **tables):
    scenario = loaded(folder, {"max_steps": 2}, {"name": "b", "max_steps": 30}, **tables)
    return content_of([it for it in simulate(scenario, "joint") if it.at < at])


@fails("it is the last of those that have finished")
def test_no_job_is_the_last_to_finish_while_another_is_unfinished(tmp_path):
    content = cut_short(tmp_path, 40)
    assert [*content.unfinished] == ["b"]
    if "Last to finish" in [it.label for it in content.figures]:
        pytest.fail(f"{content.last_job} is called so")


@fails("a fault with no end in the history is taken to have none")
def test_a_pause_that_outlasts_the_history_is_not_said_never_to_have_healed(tmp_path):
    pause = {"at": "30 s", "do": "pause", "target": "worker:b:1", "duration": "20 s"}
    content = cut_short(tmp_path, 40, faults=[pause])
    assert content.faults
    if ">never<" in render(content):
        pytest.fail("it healed 10 s later")
