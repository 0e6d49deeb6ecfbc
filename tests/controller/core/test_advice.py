"""What `explain` says holds a job back, and which option would help."""

import dataclasses

import msgspec
import pytest

from cotune.cli.operate_views import show_explanation
from cotune.controller.core.advice import options_for, terms_of
from cotune.controller.core.status import explain
from cotune.core.accounts import Work
from cotune.core.configuration import Setting
from cotune.core.harm import Doubt
from cotune.core.measurements import Measurement, Parts, Signals, Transfer
from cotune.core.terms import Limits, decide_terms
from cotune.tuning.limits import runnable
from cotune.tuning.policy import Assessment
from tests.controller.core.world import SAFE, Wishful, World, spec_of

CHOSEN, COARSE, LARGE = Setting(4, 1), Setting(0.5, 1), Setting(4, 8)
ROUND_S = {CHOSEN: 6.0, COARSE: 1.0, LARGE: 12.0, SAFE: 40.0}


class Cautious(Wishful):
    def assess(self, job, only=()):
        return [
            Assessment(each, None, None, seconds, 100 * seconds / each.batches, (1, 1), "", 1, 1)
            for each, seconds in ROUND_S.items()
        ]


def explained(
    capsys, parts=(0.5, 0, 0, 0, 5.4, 0.1), capped_s=0.0, ends=False, counts=False, slow=(), **spec
):
    world = World(make_policy=lambda: Cautious({}))
    job = world.submit(offered=tuple(ROUND_S), harmless=(CHOSEN, SAFE), **spec)
    world.settle()
    for step in range(1, 6):
        sent = (Transfer(0, 100, 5.4, capped_s),)
        stamp = ("job", 1, step, 1, SAFE)
        signals = Signals(2.0, counts_steps=counts)
        world.now += 6
        more = {"parts": Parts(*parts), "slowest": (slow[step - 1], "n7") if slow else None}
        job.commit(Measurement(*stamp, 6, parts[0], 0, sent, signals, **more))
        world.settle()
    if ends:
        job.finish()
        world.settle()
        world.elect()
    show_explanation(told := explain(world.controller, world.now, "job", 0, 10**9, []))
    return told, capsys.readouterr().out


@pytest.mark.parametrize("ends", [False, True])
def test_a_finite_job_is_told_each_option_that_would_help_even_after_its_end(capsys, ends):
    told, text = explained(capsys, ends=ends, finite=True)
    assert [(each.option, each.setting) for each in told.advice] == [
        ("min_bits=0.5", COARSE),
        ("max_accumulation=8", LARGE),
    ]
    assert "min_bits=0.5: it could then run at 0.5 bits x1. It could raise the final" in text
    assert "waiting for gradients to cross the spine, for 90% of its time" in text


def test_the_cautious_form_is_named_though_coarser_ones_are_quicker(capsys, monkeypatch):
    monkeypatch.setitem(ROUND_S, Setting(2.7, 1), 3.0)
    told, _ = explained(capsys, counts=True, safe_bound=0.25)
    assert [each.option for each in told.advice] == ["min_bits=0.5", "min_bits=2.7"]


def test_no_larger_batch_is_advised_to_a_script_that_counts_steps(capsys):
    told, _ = explained(capsys, counts=True)
    assert [each.option for each in told.advice] == ["min_bits=0.5"]
    assert "count of steps" in dict(told.passed_over)[LARGE]


def test_the_options_that_are_named_do_allow_the_setting():
    own, limits = Setting(32, 1), Limits(has_budget=True)
    declared = spec_of("job", default=own, offered=runnable(own, limits))
    spec = decide_terms(declared, limits).placed(declared.pod_sizes)
    for setting in spec.offered:
        allowing = dataclasses.replace(limits, **options_for(spec, setting))
        allowed = decide_terms(declared, allowing).placed(declared.pod_sizes)
        assert setting in allowed.offered and not allowed.needs_evidence(setting)


def test_no_figure_is_shown_for_an_option_that_has_not_run(capsys):
    told, text = explained(capsys)
    assert told.advice and b"gain" not in msgspec.json.encode(told.advice)
    assert not any("%" in line for line in text.splitlines() if line.startswith("  min_bits"))


def test_no_option_is_advised_where_computing_leaves_it_nothing_to_gain(capsys):
    assert not explained(capsys, parts=(6, 0, 0, 0, 0, 0))[0].advice


def test_a_faster_setting_that_is_not_preferred_has_its_reason_beside_it(capsys):
    told, text = explained(capsys)
    (row,) = [line for line in text.splitlines() if line.startswith(str(COARSE))]
    assert row.endswith("it is not shown to be harmless; allow it with min_bits=0.5")
    assert dict(told.passed_over).keys() == {COARSE, LARGE}


@pytest.mark.parametrize(
    ("changes", "said"),
    [
        ({"capped_s": 5.0}, "Its ceiling of 8 kb/s"),
        ({"capped_s": 1.0}, "too full of other traffic"),
        ({"parts": (2, 3, 0, 0, 1, 0)}, "its slowest worker, for 50%"),
        ({"parts": (5.4, 0.1, 0.1, 0, 0.1, 0.3)}, "nothing much. Its own computing takes 95%"),
    ],
)
def test_the_largest_wait_is_named(capsys, changes, said):
    assert said in explained(capsys, **changes)[1]


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize(
    ("slow", "said"),
    [((0, 3, 3, 3, 3), "That is rank 3, on n7."), ((0, 3, 1, 3, 2), "No one rank")],
)
def test_a_rank_is_named_if_most_of_the_wait_was_for_it(capsys, slow, said, ends):
    assert said in explained(capsys, parts=(2, 3, 0, 0, 1, 0), slow=slow, ends=ends)[1]


def test_a_job_is_compared_with_one_pod_in_time_and_worker_hours(capsys, monkeypatch):
    assess = Cautious.assess

    def with_work(*arguments):
        return [msgspec.structs.replace(it, work=Work(0.5, 0.1)) for it in assess(*arguments)]

    monkeypatch.setattr(Cautious, "assess", with_work)
    assert (
        "  30 s and 0.017 worker-h as it ran\n"
        "  3 s and 0.0017 worker-h with all its workers in one pod\n"
        "  5.5 s and 0.0015 worker-h on its 1 worker in pod 0 alone\n"
    ) in explained(capsys, ends=True)[1]


def test_fewer_streamed_bits_are_advised_in_the_owners_terms(capsys, monkeypatch):
    usual, fewer = (Setting(bits, 1, landing="split") for bits in (0.35, 0.125))
    monkeypatch.setitem(globals(), "CHOSEN", usual)
    monkeypatch.setitem(globals(), "ROUND_S", {usual: 6.0, fewer: 2.2, SAFE: 40.0})
    told, text = explained(capsys, finite=True, length=1000, given="tolerance=0.02")
    assert [(each.option, each.can_hurt) for each in told.advice] == [
        ("tolerance=0.06", True),
        ("extra_training=0.24", False),
    ]
    assert "Its terms: tolerance=0.02." in text


def test_a_job_with_no_word_to_stream_is_told_the_least_one(capsys, monkeypatch):
    usual, fewer = (Setting(bits, 1, landing="split") for bits in (0.35, 0.125))
    monkeypatch.setitem(globals(), "ROUND_S", {CHOSEN: 6.0, usual: 2.2, fewer: 1.0, SAFE: 40.0})
    told, text = explained(capsys, finite=True, tolerance=0.0)
    assert [each.option for each in told.advice] == ["tolerance=0.06", "tolerance=0.02"]
    assert "(tolerance=0.02 would let it stream)" in text


def test_a_wider_tolerance_than_the_log_names_is_not_advised_for_a_slight_gain(capsys, monkeypatch):
    usual, fewer = (Setting(bits, 1, landing="split") for bits in (0.35, 0.125))
    monkeypatch.setitem(globals(), "ROUND_S", {CHOSEN: 6.0, usual: 1.1, fewer: 1.0, SAFE: 40.0})
    told, _ = explained(capsys, finite=True, tolerance=0.0)
    assert [each.option for each in told.advice] == ["tolerance=0.02"]


@pytest.mark.parametrize(
    ("limits", "said"),
    [
        (Limits(is_pinned=True), "a pin"),
        (Limits(min_bits=2.7), "min_bits=2.7"),
        (Limits(tolerance=0.05, max_accumulation=4), "tolerance=0.05, max_accumulation=4"),
        (Limits(), "the defaults"),
    ],
)
def test_only_the_terms_that_were_given_are_stated(limits, said):
    assert terms_of(decide_terms(spec_of("job"), limits)) == said


@pytest.mark.parametrize("mirror", [None, False])
def test_a_job_that_forbids_twins_hears_what_it_forgoes(mirror):
    limits = Limits(mirror=mirror, can_twin=True)
    spec = decide_terms(spec_of("job", limits=limits.plain), limits)
    assert ("forgoes twins" in terms_of(spec)) == (mirror is False)


def test_a_pin_to_stream_is_not_said_to_mind_its_drift():
    streamed = Setting(1, 1, landing="split")
    spec = spec_of("job", offered=(SAFE, streamed), harmless=(streamed,), minds_drift=True)
    assert "its drift" in terms_of(spec) and "its drift" not in terms_of(spec, streamed)


def test_no_option_is_advised_that_a_relaunch_with_the_same_doubt_could_not_use(capsys):
    told, _ = explained(capsys, finite=True, doubts=(Doubt.IDLE_TENSORS.value,))
    assert not told.advice and "only a pin allows it" in dict(told.passed_over)[COARSE]


def test_no_option_is_advised_whose_own_forecast_is_slower(capsys, monkeypatch):
    assess = Cautious.assess

    def with_slow_large(*arguments):
        slow = {"left_s": 1e6}
        return [
            msgspec.structs.replace(it, **slow) if it.setting == LARGE else it
            for it in assess(*arguments)
        ]

    monkeypatch.setattr(Cautious, "assess", with_slow_large)
    assert [each.setting for each in explained(capsys)[0].advice] == [COARSE]
