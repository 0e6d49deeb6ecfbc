"""A quick subset of `benchmarks/explore.py`."""

from collections import Counter
from functools import partial

import pytest

from cotune.history.events import Regrouped
from cotune.worker.core.life import Course, Exit, Launch, Signal, Standing
from cotune.worker.recovery.busy_script import BusyScript
from rigs.explorer import broken
from rigs.explorer.exhaustive import Counterexample, visit
from rigs.explorer.losses import ONLY_STASHED
from rigs.explorer.network import CONTROLLER
from rigs.explorer.round_model import RoundModel
from rigs.explorer.schedule import FAULTS, Faults, Outcome, explore, judge
from rigs.explorer.switch_model import SwitchModel
from rigs.explorer.world import World
from tests.lab.explorer.test_open_bugs import fails

# The faults among which the seeds below were found. With one more, a seed draws another schedule.
PINNED = """kill kill_all pre_empt pre_empt_all kill_under_torchrun pre_empt_with_no_store slow_down
pause replace relaunch start_anew bad_replacement script_error isolate split halve reset fail_over
doubtful_writes lost_reports full_store slow_store bad_batch diverge""".split()  # noqa: SIM905
PINNED_LATER = [*PINNED[:16], "sever", "flap", "flicker", "flood", "crawl", "hang", *PINNED[16:]]


def comes_late(seed):
    """A rank that is a step ahead gets back in touch while the others save theirs."""
    world = World(seed, [0, 0, 0, 1], 30, checkpoint_every=600)
    world.network.latency, world.network.straggle, world.cluster.upload_s = 0.002, 0, 6
    world.at(3 + seed / 20, world.network.cut, blocks := world.between({3}, {0, 1, 2}))
    world.at(6, Faults(world).pre_empt_all)
    world.at(9, world.network.heal, blocks)
    assert world.run()
    return Outcome(seed, judge(world), world.transitions)


def split_often():
    return explore(27, ("split", "pre_empt"), workers=3)


def fail_if_only_stashed(outcome):
    assert all(each.endswith(ONLY_STASHED) for each in outcome.breaches)
    if outcome.breaches:
        pytest.fail(outcome.breaches[0])


@fails("a pod's grace ends as the last cut heals, and it comes back too late for the others'")
def test_the_last_eight_seconds_of_a_grace_are_enough_for_a_save():
    fail_if_only_stashed(split_often())


def test_no_schedule_breaks_a_promise_or_hangs():
    outcomes = [explore(seed) for seed in range(150)]
    # In few does a worker ask twice to be saved, or a lead save for another group of its launch.
    outcomes += [explore(seed, ("pre_empt", "isolate"), workers=3) for seed in (62, 65, 115, 161)]
    outcomes.append(explore(587, ("pre_empt_all", "isolate", "slow_store"), workers=3))
    assert [it[:2] for it in (*outcomes, *map(comes_late, range(4))) if it.breaches] == []
    seen = sum((outcome.seen for outcome in (*outcomes, split_often())), Counter())
    assert all(
        seen[name] >= 10 for name in (*FAULTS, "aborts", "deferral entries", "streamed steps")
    )
    ways = "in one trip", "in two trips", "redone by one pod"
    assert all(seen[f"attempts: {way}"] >= 10 for way in ways)
    causes = "lost-worker", "rejoined", "pre-empted", "undone", "short of workers", "from a copy"
    assert all(seen[f"generations: {cause}"] >= 10 for cause in (*causes, "united"))
    for kind in Standing, Signal, Exit, Course, Launch:
        for state, events in kind().table.items():
            is_left = any(seen[f"{kind.__name__}: {state}: {event}"] for event in events)
            assert is_left or state in ("parting", "unsound", "finished", "stopped"), state


def test_a_pinned_seed_still_draws_its_faults():
    seen = explore(600499, PINNED).seen
    fired = {name: seen[name] for name in FAULTS if seen[name]}
    assert fired == {"pre_empt_all": 1, "pause": 1, "relaunch": 1, "reset": 1}


@pytest.mark.parametrize("seed", [400596, 400701, 400836, 400975, 501145, 501227, 501526, 501782])
def test_no_schedule_of_a_longer_campaign_breaks_a_promise(seed):
    assert explore(seed, PINNED).breaches == []


def test_a_worker_may_leave_its_step_in_a_stash_once_the_job_has_gone_on_from_a_later_one():
    assert explore(600499, PINNED).breaches == []


def test_no_relaunch_gives_up_a_step_that_a_signalled_worker_still_holds():
    assert explore(901234, PINNED).breaches == []


def test_pods_that_unite_from_a_checkpoint_then_save_one_state():
    assert explore(3, ("pre_empt_all", "relaunch", "script_error"), workers=2).breaches == []


def test_a_signal_in_a_hang_loses_no_step_of_a_script_that_has_a_snapshot(monkeypatch):
    def breaches():
        world = World(0, [0, 0, 0], 20, checkpoint_every=600)
        world.quorum, world.network.straggle = 1, 0
        world.at(2, world.hangs.update, dict.fromkeys(range(3), 45))
        world.at(4, lambda: world.ranks[0].pre_empt())
        assert world.run()
        return judge(world)

    assert explore(15, ("hang", "pre_empt", "pre_empt_all"), 3).breaches == [] == breaches()
    monkeypatch.setattr("rigs.explorer.model.Model.claim_snapshot", lambda _: None)
    assert "lost work: rank 0 was let go with step" in str(breaches())


def test_a_busy_script_with_no_snapshot_costs_steps_only_if_no_other_can_stand_in(monkeypatch):
    faults = "hang", "pre_empt", "pre_empt_all"
    unmarked = partial(explore, faults=faults, is_patient=True, marks_steps=False)
    outcomes = [unmarked(seed) for seed in (*range(8), 16, 28)]
    outcomes += [unmarked(seed, has_rank_state=True) for seed in (0, 5, 8, 10)]
    assert [outcome[:2] for outcome in outcomes if outcome.breaches] == []

    async def waiting_it_out(script, work, start, rounds):
        await work

    monkeypatch.setattr(BusyScript, "for_save", waiting_it_out)
    assert any("lost work" in str(unmarked(seed).breaches) for seed in range(120))


def test_a_side_that_was_ahead_does_not_overrule_a_generation_that_began_since():
    assert explore(4401197, PINNED_LATER).breaches == []


def test_pods_that_are_cut_apart_and_signalled_leave_a_step_to_resume_from():
    assert explore(4600595, PINNED_LATER).breaches == []


def test_a_worker_that_leaves_just_after_its_job_has_given_its_step_up_loses_nothing():
    assert explore(4900392).breaches == []


def test_so_they_do_in_their_first_streamed_step():
    outcome = explore(4400283, PINNED_LATER)
    assert outcome.breaches == [] and outcome.seen["took up a stash that lagged"]


def test_a_new_process_that_leads_old_workers_does_not_take_their_launch_for_a_rival():
    assert explore(4600923, PINNED_LATER).breaches == []


def test_a_save_waits_for_a_streaming_pod_that_has_yet_to_find_the_lead():
    assert explore(4500377, PINNED_LATER).breaches == []


def test_a_worker_that_holds_the_last_step_is_not_sent_away_before_that_is_saved():
    assert explore(4701431, PINNED_LATER, grows=True).breaches == []


def test_a_gateway_that_wakes_holds_back_until_it_knows_that_its_grant_stands():
    assert explore(4701472, PINNED_LATER, shares_memory=True).breaches == []


def test_a_second_launch_waits_for_ranks_with_state_to_finish_their_last_step():
    assert explore(4701543, PINNED_LATER, has_rank_state=True).breaches == []


def test_a_refused_launch_ends_no_old_worker_that_finds_its_lead_late():
    assert explore(4705392, PINNED_LATER).breaches == []


def test_a_late_request_of_a_worker_that_was_cut_off_does_not_reopen_a_finished_job():
    assert explore(4706094, PINNED_LATER).breaches == []


def test_racing_launches_give_up_no_step_whose_holders_are_in_reach():
    assert explore(27, ("relaunch",)).breaches == []


def test_no_schedule_breaks_a_promise_while_extra_workers_come_and_go():
    # A job of two has no extra one.
    drawn = [explore(it, grows=True) for it in range(53)]
    larger = [explore(it, workers=6, grows=True) for it in range(52)]
    assert [outcome[:2] for outcome in drawn + larger if outcome.breaches] == []
    seen = sum((outcome.seen for outcome in larger), Counter())
    assert seen["generations: short of workers"] > 130 and seen["generations: rejoined"] > 52


@pytest.mark.parametrize("has_rank_state", [False, True])
def test_nor_does_one_with_rare_checkpoints_long_evaluations_and_firewalls(has_rank_state):
    seeds = *range(20), *((46, 97) if has_rank_state else (49, 76, 111, 123))
    patient = partial(explore, has_rank_state=has_rank_state, is_patient=True)
    outcomes = [patient(seed, repeats_evaluations=True) for seed in seeds]
    evaluating = [it.seed for it in outcomes if it.seen["evaluate"]]
    outcomes += [patient(seed, repeats_evaluations=False) for seed in evaluating]
    assert [outcome[:2] for outcome in outcomes if outcome.breaches] == []


@pytest.mark.parametrize("seed", [7070, 7195])
def test_two_leads_do_not_each_wait_for_the_others_newcomers(seed):
    assert explore(seed, PINNED_LATER).breaches == []


def test_a_new_rank_0_is_not_taken_for_the_process_that_had_its_door():
    assert explore(7334, PINNED_LATER, has_rank_state=True, is_patient=True).breaches == []


def test_a_new_leader_waits_for_steps_of_which_it_has_not_heard():
    assert explore(7144, PINNED_LATER).breaches == []


@pytest.mark.parametrize(
    ("seed", "options"),
    [
        *((seed, {}) for seed in (289, 9171, 6100043, 6100082, 6100264, 6106341)),
        *((seed, {"has_rank_state": True}) for seed in (6101652, 6105500)),
        *((seed, {"is_patient": True}) for seed in (6102963, 6109087)),
        (6103378, {"is_patient": True, "has_rank_state": True}),
        (6100222, {}),
    ],
)
def test_the_schedules_that_earlier_campaigns_failed(seed, options):
    assert explore(seed, PINNED_LATER, **options).breaches == []


@pytest.mark.parametrize("seed", [8812, 7301801])
def test_so_it_does_in_a_schedule_that_once_left_only_a_stash(seed):
    assert explore(seed, PINNED_LATER, grows=True).breaches == []


def test_status_explains_a_standstill_though_each_step_so_far_has_met_an_evaluation():
    assert explore(6012063, is_patient=True).breaches == []


def test_a_relaunch_does_not_wait_for_a_sleepers_state_from_before_the_job_went_back():
    assert explore(7301236, PINNED_LATER, is_patient=True).breaches == []


@pytest.mark.parametrize(("seed", "is_patient"), [(7301006, True), (7301355, False)])
def test_an_old_process_and_a_relaunch_do_not_wait_for_each_other(seed, is_patient):
    assert explore(seed, PINNED_LATER, is_patient=is_patient).breaches == []


def test_a_seed_gives_the_same_run_again():
    assert explore(7) == explore(7)


@pytest.mark.parametrize(("build", "kind", "faults"), broken.BUILDS)
def test_a_broken_build_is_caught(build, kind, faults):
    # Of three workers, one is alone on its side, and then very seldom asks to go on.
    workers = 6 if build is broken.both_sides_let_in else 3

    def breaches(seed):
        return explore(seed, faults, workers=workers, deadline=150).breaches

    with build():
        seed = next(
            seed for seed in range(1000) if any(each.startswith(kind) for each in breaches(seed))
        )
    assert breaches(seed) == []


@pytest.mark.parametrize("lone", [0, 2])
def test_two_sides_are_caught_among_three_workers_too(lone):
    """The side that goes on then loses the controller, for longer than anybody waits for it."""

    def breaches():
        world = World(0, [0, 0, 1], 150, step_s=1)
        world.quorum, world.network.straggle, rest = 0.01, 0, {0, 1, 2} - {lone}

        def deafen():
            training = {0, 1, 2} - {*world.of(Regrouped)[-1].absent}
            world.network.cut(blocks := lambda *ends: CONTROLLER in ends and training & {*ends})
            world.at(145, world.network.heal, blocks)

        for blocks in world.between({lone}, rest), world.between(rest, {lone}):
            world.at(3, world.network.cut, blocks)
            world.at(160, world.network.heal, blocks)
        world.at(15, deafen)
        world.run()
        return judge(world)

    with broken.both_sides_go_on():
        assert any(each.startswith("two sides") for each in breaches())
    assert breaches() == []


def test_the_stamp_alone_keeps_a_late_switch_from_being_merged():
    with broken.late_switch():
        breaches = explore(0, faults=("fail_over",), workers=3, deadline=20).breaches
    assert breaches
    assert all(breach.startswith("liveness") for breach in breaches)


@pytest.mark.parametrize(("tree", "faults"), [([None, 0], 2), ([None, 0, 1], 1)])
def test_rounds_are_whole_in_every_order(tree, faults):
    assert visit(RoundModel(tree, steps=2, faults=faults)) > 10_000


@pytest.mark.parametrize(
    ("kind", "fault"), [(broken.NoResend, "hangs"), (broken.LateSwitch, "under version")]
)
def test_the_round_model_finds_a_broken_round(kind, fault):
    with pytest.raises(Counterexample, match=fault):
        visit(RoundModel([None, 0], steps=2, faults=1, kind=kind))


@pytest.mark.parametrize("one_trip", [(1, 2), (1,), (2,)])
def test_pods_that_commit_by_themselves_agree_in_every_order(one_trip):
    assert visit(RoundModel([None, 0, 1], 2, faults=1, heads=(0, 1), one_trip=one_trip)) > 5000


@pytest.mark.parametrize("kind", [broken.DeafToEarlyWords, broken.DeafToEarlyAborts])
def test_the_round_model_finds_a_pod_that_is_deaf_to_one_ahead(kind):
    with pytest.raises(Counterexample, match="hangs"):
        visit(RoundModel([None, 0], 2, faults=1, kind=kind, heads=(0, 1), one_trip=(1,)))


@pytest.mark.parametrize(("steps", "failovers"), [(4, 0), (2, 1)])
def test_switches_are_saved_first_and_never_guessed_in_every_order(steps, failovers):
    model = SwitchModel(steps, versions=2, failovers=failovers, crashes=0)
    visit(model)
    assert model.kinds == {"generation", "change", "deferral"}


@pytest.mark.parametrize(
    ("build", "fault"),
    [({"lead": broken.Hasty}, "never-guessed"), ({"controller": broken.Talkative}, "saved-first")],
)
def test_the_switch_model_finds_a_broken_side(build, fault):
    with pytest.raises(Counterexample, match=fault):
        visit(SwitchModel(steps=4, versions=2, failovers=0, crashes=0, **build))


def test_a_worker_whose_step_is_saved_does_not_stay_with_a_displaced_lead():
    """A flap spoils its first try to leave, and rank 0 cannot train without it."""
    assert explore(6916017, grows=True).breaches == []
