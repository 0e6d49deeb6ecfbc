"""A job's account: sums that can be worked out by hand, and what they outlast."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from cotune.cli import diagnosis
from cotune.controller.core import retention
from cotune.controller.core.bookkeeper import Bookkeeper
from cotune.controller.core.status import explain, fleet_status, job_status
from cotune.controller.live import Recent
from cotune.core.accounts import Account, Price, Quote, Suggestion
from cotune.core.configuration import Reason
from cotune.core.measurements import Measurement, Parts, Signals, Transfer
from cotune.core.messages import Report
from cotune.history.report import savings
from cotune.tuning.policy import Assessment, Decision
from tests.controller.core.world import FAST, OPEN, SAFE, Wishful, World

# At FAST a round takes 1 s and needs 1.25 to 2 times the batches. At SAFE: 4 s, or 3 alone.
OWN, TUNED = Price(SAFE, 4.0, 3.0, 400.0, 1.0, 1.0), Price(FAST, 1.0, 1.0, 100.0, 1.25, 2.0)


def run(account, steps, price=TUNED, generation=1, gap=0.0, **changes):
    at = account.ended_at + gap
    for number in steps:
        seconds, sent = price.round_s, (Transfer(0, int(price.sent_bytes), 0.1),)
        stamp = ("job", generation, number, 1, price.setting)
        parts = Parts(0.4, 0.1, 0.1, 0.1, seconds - 0.8, 0.1)
        step = Measurement(*stamp, seconds, 0.5, 0.1, sent, Signals(1.0), parts=parts)
        step = replace(step, **changes)
        at += step.step_s
        account.add(step, at)
    return account.totals


def tuned():
    return Account(quote=Quote(OWN, TUNED, is_forecast=False))


def test_a_saving_counts_the_extra_batches():
    totals = run(tuned(), range(1, 101))
    assert list(totals.parts.values()) == pytest.approx([40, 10, 10, 10, 20, 10, 0, 0])
    assert totals.saved_s == pytest.approx(80 * 3 - 100)
    assert totals.least_saved_s == pytest.approx(50 * 3 / 1.15 - 100)
    assert totals.most_saved_s == pytest.approx(100 * 4 * 1.15 - 100)
    assert (totals.saved_bytes, totals.extra_batches) == pytest.approx((80 * 400 - 10_000, 20))
    assert totals.sent_bits is None and totals.forecast_s == 0


def test_a_link_that_is_slower_than_predicted_does_not_turn_a_saving_into_a_loss():
    totals = run(tuned(), range(1, 101), TUNED._replace(round_s=5.0))
    assert totals.least_saved_s == totals.saved_s == totals.most_saved_s == 0
    assert list(savings.job_lines(totals, SAFE, None))[1:] == [
        "No saving is estimated for 100% of the time: the tuner mistimed its rounds."
    ]


@pytest.mark.parametrize("round_s", [2.0, 20.0])
def test_nothing_is_forecast_for_a_job_whose_own_rounds_miss_their_prediction(round_s):
    account = Account(quote=Quote(OWN, TUNED, is_forecast=True))
    totals = run(account, range(3, 83), OWN._replace(round_s=round_s))
    assert totals.forecast_s == totals.least_forecast_s == 0 and not savings.forecast(totals)


def test_steps_with_no_prediction_may_have_saved_as_much_as_the_rest_or_nothing():
    run(account := Account(), range(1, 21))
    account.quote = tuned().quote
    totals = run(account, range(21, 101))
    assert totals.least_saved_s == pytest.approx(40 * 3 / 1.15 - 80)
    assert totals.most_saved_s == pytest.approx(100 * 4 * 1.15 - 100)


def test_a_forecast_mirrors_it_and_claims_no_saving():
    totals = run(Account(quote=Quote(OWN, TUNED, is_forecast=True)), range(3, 83), OWN)
    assert totals.forecast_s == pytest.approx(320 - 160)
    assert totals.least_forecast_s == pytest.approx(320 - 160 * 1.5)
    assert (totals.forecast_bytes, totals.saved_s) == pytest.approx((22_000, 0))


def test_a_busy_spell_is_not_taken_to_last_for_as_long_as_the_slower_twin_would():
    account = tuned()
    run(account, range(1, 51))
    account.quote = Quote(OWN._replace(round_s=1e9, alone_s=1e9), TUNED, is_forecast=False)
    assert run(account, range(51, 101)).saved_s == pytest.approx(2 * 80 * 3 - 100)


def test_bits_and_noise_are_what_workers_measured_in_the_coded_steps():
    account = tuned()
    assert savings.coding(run(account, range(1, 11))) == ""
    bits = account.stay[0].bits
    for steps, sent, noise in (range(11, 21), 3.0, 0.01), (range(21, 51), 1.0, 0.05):
        signals = Signals(1.0, codec_errors=((bits, noise), (bits / 2, 9.0)), sent_bits=sent)
        totals = run(account, steps, signals=signals)
    assert savings.coding(totals) == "1.5 bits a value, adding 4.0% to a value's variance"


@pytest.mark.parametrize("is_setback", [False, True])
def test_lost_steps_count_once_and_against_tuning_if_it_lost_them(is_setback):
    account = tuned()
    run(account, range(1, 61))
    account.is_setback = is_setback
    totals = run(account, range(41, 101), generation=2, gap=7)
    assert totals.seconds == pytest.approx(127) and account.holds == ((60, 67, ""),)
    assert totals.parts["setbacks" if is_setback else "faults"] == pytest.approx(27)
    assert totals.saved_s == pytest.approx(140 - 27 * is_setback)


@pytest.mark.parametrize(("then", "part"), [("rejoined", "setbacks"), ("pre-empted", "faults")])
def test_a_fault_in_the_middle_of_a_switch_is_not_booked_against_tuning(then, part):
    run(account := tuned(), range(1, 11))
    for cause in "rejoined", then:
        Bookkeeper(account).restarts(account.ended_at, cause, SAFE, had_ended=False)
    assert run(account, [11], OWN, generation=3, gap=60).parts[part] == pytest.approx(60)


def test_steps_whose_measurements_were_lost_with_their_lead_are_no_fault():
    run(account := tuned(), range(1, 11))
    totals = run(account, range(41, 51), generation=2, gap=30 + 4)
    assert (totals.faults_s, totals.seconds) == pytest.approx((4, 54))


@pytest.mark.parametrize("skew", [3600, -3600])
def test_a_restart_that_one_lead_has_timed_is_booked_whatever_the_leaders_clocks_say(skew):
    run(account := tuned(), range(1, 11))
    assert run(account, [11], generation=2, gap=4 + skew, since_s=5.0).faults_s == pytest.approx(4)


def stop_booked(leaders_skew, machines_skew=0.0, uptime_s=0.0):
    """Of a stop of 40 s, in which the job gets a new lead and the cluster a new leader."""
    account = Account()
    terms = (1, 100.0, 0.0, 0.0, 0.0), (2, 141.0, leaders_skew, machines_skew, uptime_s)
    for number, at, leader_ahead_s, machine_ahead_s, up_s in terms:
        books, clock, epoch = Bookkeeper(account), at + up_s, 1e9 + machine_ahead_s - up_s
        step = Measurement("job", number, number, 1, SAFE, 1.0, 0.5, 0.0, (), Signals(1.0))
        step = replace(step, clock=clock)
        report = Report(generation=number, measurements=(step,), clock=clock, epoch=epoch)
        books.add(step, *books.ends(1e9 + at + leader_ahead_s, report), None, ())
        account = msgpack.decode(msgpack.encode(account), type=Account)
    return account.totals


@pytest.mark.parametrize("skew", [3600, 10, -10, -3600])
def test_a_relaunch_on_the_same_machine_is_timed_whatever_the_leaders_clocks_say(skew):
    totals = stop_booked(skew)
    assert (totals.faults_s, totals.disputed_s) == pytest.approx((40, 0))


@pytest.mark.parametrize("skews", [(3600, 0), (10, 0), (-3600, 0), (0, 3600), (0, -3600)])
def test_a_leader_or_lead_whose_clock_is_off_books_no_time_to_faults(skews):
    assert stop_booked(*skews, uptime_s=5000.0).faults_s == pytest.approx(40)


def test_a_clock_that_is_a_little_behind_hides_no_part_of_a_stop():
    totals = stop_booked(-10, uptime_s=5000.0)
    assert (totals.faults_s, totals.faults_s + totals.disputed_s) == pytest.approx((30, 40))
    assert savings.time_by_part(totals).endswith("faults at least 94%")
    assert savings.time_by_part(stop_booked(0, uptime_s=5000.0)).endswith("faults 95%")


def test_advice_that_an_earlier_release_stored_is_kept_once():
    stored = msgpack.encode({"advice": [["min_bits=8", FAST, 0.1, 0.5, True]]})
    for _ in range(2):
        stored = msgpack.encode(account := msgpack.decode(stored, type=Account))
        assert account.suggestions == (Suggestion("min_bits=8", FAST, can_hurt=True),)


def test_a_retried_round_is_a_fault():
    account = tuned()
    run(account, [1])
    totals = run(account, [2], attempts=2, step_s=31.0)
    assert (totals.faults_s, totals.seconds) == pytest.approx((30, 32))


@pytest.mark.parametrize("step_s", [51.0, 1.0], ids=["in a step", "between steps"])
def test_a_pause_is_a_fault_and_no_saving(step_s):
    run(account := tuned(), range(1, 100))
    totals = run(account, [100], step_s=step_s, paused_s=50.0, gap=51 - step_s)
    assert (totals.faults_s, totals.seconds, totals.saved_s) == pytest.approx((50, 150, 140))
    assert account.holds == ((99, 149, "paused"),)


class Pricing(Wishful):
    def assess(self, job, only=()):
        return [
            Assessment(
                each.setting,
                None,
                round_s=each.round_s,
                alone_s=each.alone_s,
                sent_bytes=each.sent_bytes,
                batches=(each.batches, each.worst_batches),
                is_baseline=is_baseline,
            )
            for each, is_baseline in ((TUNED, False), (OWN, False), (OWN, True))
        ]


@pytest.fixture
def world():
    wishes = {}
    world = World(make_policy=lambda: Pricing(wishes))
    world.wishes = wishes
    return world


def status_of(world, name="job"):
    return job_status(world.controller.find(world.now, name), world.now)


def test_a_forecast_outlasts_failovers_the_job_and_its_archiving(world, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    job = world.submit(mode="observe", target_loss=1.0)
    for _ in range(8):
        world.settle()
        job.step(10, seconds=4.0)
        world.settle()
        world.tick()
        world.settle()
        world.elect()
    world.settle()
    job.finish()
    world.settle()
    world.start("later").finish()
    world.settle()
    world.elect()
    fleet = fleet_status(world.controller, world.now)
    # Its first two steps would have been no faster.
    assert fleet.archived == ("job",) and fleet.totals.forecast_s == pytest.approx(2 * 156)
    status = status_of(world)
    assert (status.totals.seconds, status.totals.forecast_s) == pytest.approx((320, 156))
    assert (status.own, status.advised) == (SAFE, FAST)


def test_a_job_with_no_target_saves_all_of_the_time_that_its_steps_were_shorter(world):
    job = world.start()
    world.change(job, FAST)
    job.step(50)
    world.settle()
    totals = status_of(world).totals
    # 51 of its 53 steps were fast. Its twin's take 4 s, or 3 s alone, give or take 15%.
    twin_s = [53 * 53 / (2 + 51 / each) for each in (3 / 1.15, 3, 4 * 1.15)]
    saved = (totals.least_saved_s, totals.saved_s, totals.most_saved_s)
    assert saved == pytest.approx([each - 53 for each in twin_s])
    assert savings.saved(totals) == "77 s to 2.7 min"


def diagnosed(world):
    return " ".join(diagnosis.lines(explain(world.controller, world.now, "job", 0, 10**9, [])))


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_job_that_stands_still_now_is_said_to(world, fails_over):
    world.start().step(5)
    world.settle()
    if fails_over:
        world.tick()
        world.settle()
        world.elect()
        world.settle()
    assert "no step" not in diagnosed(world)
    world.now += 50
    assert diagnosed(world).startswith("What holds it back: it has reported no step for 50 s.")
    (fault,) = Recent(0).content(world.controller, world.now, "", world.log).faults
    assert fault.held == {"job": 50}


def test_a_standstill_is_told_even_if_it_is_a_small_part_of_the_run(world):
    (job := world.start()).step(600)
    world.settle()
    last = world.controller.jobs["job"].books.recent[-1]
    world.now += 51
    job.commit(replace(last, step=last.step + 1, step_s=51.0, paused_s=50.0))
    world.settle()
    assert "Faults have cost it 50 s in all." in diagnosed(world)


def test_a_rest_after_a_jobs_end_is_no_fault(world):
    job = world.start()
    job.finish()
    world.settle()
    world.runners.remove(job)
    world.now += 1000
    world.start()
    assert status_of(world).totals.faults_s <= 1


def test_after_a_failover_the_page_keeps_a_jobs_times_and_its_outage(world):
    job = world.start()
    for _ in range(9):
        job.step()
        world.settle()
    job.upload()
    world.settle()
    world.now += 50
    job.request("lost-worker", after=1)
    world.settle()
    job.step()
    world.settle()
    job.step(9)  # It ends while no replica leads.
    job.finish()
    world.now += 500
    for _ in range(2):
        world.elect()
        world.settle()
    content = Recent(world.now).content(world.controller, world.now, "", world.log)
    (drawn,), (fault,) = content.jobs, content.faults
    assert [step.at for step in drawn.steps] == [*range(1, 11), *range(61, 71)]
    assert (drawn.state, drawn.ended, content.ended) == ("finished", 70, 570)
    assert (fault.at, fault.held) == (10, {"job": 50})
    assert fault.text == "job lost a worker" and content.began == 0
    assert [(at, each.generation) for at, each, _ in content.decisions] == [(0, 1), (60, 2)]


def test_at_worst_a_setting_that_stalled_made_no_progress(world):
    job = world.start(target_loss=1.0)
    world.change(job, FAST)
    job.step(50)
    world.settle()
    assert status_of(world).totals.saved_s > 0
    world.wishes["job"] = Decision("job", SAFE, OPEN, Reason("stalled", "it stalled"))
    world.tick()
    world.settle()
    job.step(3)
    world.settle()
    # Of its 56 steps, only the 4 at its own setting count. Its twin made up to 52 / 3 more.
    totals = status_of(world).totals
    assert totals.least_saved_s == pytest.approx(56 * (4 / (4 + 52 / 3 * 1.15) - 1))
