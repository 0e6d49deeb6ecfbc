"""Which faults a report names for each standstill."""

import pytest
from msgspec.structs import replace

from cotune.core.accounts import Hold
from cotune.history import events as ev
from cotune.history.report.page import render
from cotune.history.report.runs import content_of
from cotune.history.results import results
from cotune.history.results.holds import Episodes
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate
from tests.controller.rig import synchronous
from tests.history.browser import needs_browser, tab
from tests.lab.scenario.samples import JOB, background, fault, write

LONG = "bits,accumulation,step,loss\n32,1,1,3\n32,1,150,1\n"


def run(folder, workers, *faults, deadline=700, policy="untuned"):
    path = write(folder, top=f'deadline = "{deadline} s"', rest="".join(faults), recording=LONG)
    path.write_text(path.read_text().replace("workers = 2", f"workers = {workers}"))
    events = simulate(load(path), policy)
    return content_of(events), results(events)


def kill(at, rank, duration=None):
    return fault(at, "kill", f"worker:a:{rank}", duration)


def test_a_loss_that_the_job_got_over_is_not_blamed_for_a_later_standstill(tmp_path):
    content, outcome = run(tmp_path, 2, kill(20, 1), kill(110, 0))
    first, second = content.faults
    assert first.held == {"a": pytest.approx(outcome.regroups[0].held_up_s)}
    assert (second.text, second.held) == ("kill worker:a:0", {"a": pytest.approx(590, abs=3)})


def test_a_workers_return_counts_toward_its_own_loss(tmp_path):
    content, outcome = run(tmp_path, 8, kill(30, 3, 30), fault(58, "pause", "worker:a:5", 3))
    killed, paused = content.faults
    lost, back = outcome.regroups
    assert killed.held == {"a": pytest.approx(lost.held_up_s + back.held_up_s)}
    assert paused.text == "pause worker:a:5" and 1 < paused.held["a"] < 3.01


def test_steps_done_again_go_to_the_faults_that_lost_them(tmp_path):
    content, outcome = run(tmp_path, 4, kill(20, 3, 95), *(kill(110, it, 20) for it in range(3)))
    first, rest = content.faults
    assert (first.text, first.again) == ("kill worker:a:3", {})
    assert [each.rank for each in rest.outages] == [0, 1, 2]
    assert rest.again["a"] == sum(each.steps_done_again for each in outcome.regroups) > 0
    assert render(content).count("With the next 2, as one episode") == 1


def test_jobs_that_step_to_the_deadline_without_controllers_are_not_held_up(tmp_path):
    away = fault(20, "kill", "controller:all")
    content, outcome = run(tmp_path, 2, JOB.format(name="b"), away, deadline=101)
    assert outcome.unfinished == ["a", "b"] and outcome.totals.faults_s == 0
    assert [each.held for each in content.faults] == [{}]


def test_a_standstill_until_the_deadline_is_time_lost_to_faults(tmp_path):
    content, outcome = run(tmp_path, 2, kill(20, 1), kill(110, 0))
    totals = content.jobs[0].totals
    assert totals == outcome.jobs[0].totals and totals.seconds == pytest.approx(700, abs=3)
    assert totals.faults_s == pytest.approx(sum(each.held["a"] for each in content.faults))


def test_a_restart_that_never_gets_a_controller_is_one_episode_with_their_loss(tmp_path):
    content, _ = run(tmp_path, 2, fault(10, "kill", "controller:all"), kill(20, 1, 5), deadline=100)
    (episode,) = content.faults
    assert len(episode.outages) == 2 and episode.held == {"a": pytest.approx(80, abs=3)}


def test_slow_steps_that_the_leader_never_heard_of_are_no_fault(tmp_path):
    away, load = fault(10, "kill", "controller:all", 100), background((0, 0), (20, 0.75))
    content, _ = run(tmp_path, 4, load, away, kill(105, 0, 2))
    (episode,) = content.faults
    assert content.jobs[0].totals.faults_s == pytest.approx(episode.held["a"], abs=0.2)


def test_a_deferred_change_is_listed_with_the_step_at_which_it_began(tmp_path):
    events = simulate(load(write(tmp_path, rest=background((0, 0.75)))), "joint")
    saved = next(it for it in events if isinstance(it, ev.EntrySaved) and it.entry.kind == "change")
    named = saved.entry.configuration
    early = replace(saved.entry, configuration=replace(named, effective_step=1))
    deferral = replace(saved.entry, kind="deferral")
    index = events.index(saved)
    events[index : index + 1] = [replace(saved, entry=each) for each in (early, deferral)]
    shown = [it for _, it, _ in content_of(events).decisions if it.version == named.version]
    assert [each.effective_step for each in shown] == [named.effective_step] != [1]


@pytest.mark.parametrize("seed", range(4))
def test_under_random_faults_each_regroup_is_counted_and_names_a_fault(tmp_path, seed):
    rest = '[random_faults]\ncount = 25\nevery = "8 s"\nstart = "10 s"\n'
    path = write(tmp_path, top=f"seed = {seed}", rest=rest, recording=LONG)
    path.write_text(path.read_text().replace("workers = 2", "workers = 4"))
    content = content_of(events := simulate(load(path), "untuned"))
    assert not [it.text for each in content.faults for it in each.outages if it.text[:2] == "a "]
    held_s = sum(each.held.get("a", 0) for each in content.faults)
    job, regroups = content.jobs[0], results(events).regroups
    stepping_s = len(job.steps) * min(step.seconds for step in job.steps)
    assert 0 < sum(each.held_up_s for each in regroups) - 0.5 < held_s < job.ended - stepping_s


def test_one_return_after_two_losses_heals_neither():
    found = Episodes()
    for hold in Hold(1, 2, "lost-worker"), Hold(4, 6, "lost-worker"), Hold(8, 12, "rejoined"):
        found.add("a", hold)
    (episode,) = found.in_order()
    assert episode.held == {"a": 7} and [each.may_last for each in episode.outages] == [True] * 2


def test_a_start_that_an_outage_delayed_is_time_lost_to_faults(tmp_path):
    content, outcome = run(tmp_path, 2, fault(0, "kill", "controller:all", 30))
    (job,), (episode,) = content.jobs, content.faults
    assert job.totals.faults_s == episode.held["a"] == outcome.jobs[0].totals.faults_s > 25
    assert job.totals.seconds == pytest.approx(job.ended - job.began, abs=3)


def test_faults_are_listed_by_time_though_an_episode_surrounds_another(tmp_path):
    faults = fault(10, "kill", "controller:all"), fault(15, "kill", "store:0", 1), kill(20, 1, 5)
    page = render(run(tmp_path, 2, *faults, deadline=100)[0]).partition('id="faults"')[2]
    rows = [page.index(f"<td>kill {each}") for each in ("controller", "store", "worker")]
    assert rows == sorted(rows)
    assert (
        "With 1 more, as one episode" in page and "part of the episode that began at 0:10" in page
    )


@needs_browser
@synchronous
async def test_a_browser_shows_them_so_with_a_late_starts_cost(tmp_path):
    faults = fault(0, "kill", "controller:all", 30), fault(5, "kill", "store:0", 1)
    content, _ = run(tmp_path, 2, *faults, deadline=100)
    async with tab() as page:
        await page.set_content(render(content))
        rows = await page.locator("#faults tbody tr").all_inner_texts()
        text = await page.locator("body").inner_text()
    assert ["kill controller:all" in rows[0], "kill store:0" in rows[1]] == [True, True]
    assert "a for 30 s" in rows[0] and "faults 31%" in text
