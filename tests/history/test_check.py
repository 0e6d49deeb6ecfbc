"""The checker passes a sound history, and names each way of spoiling it."""

import os

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.core.configuration import Configuration, Grant, Reason, Setting, Stamp
from cotune.core.entries import Entry, Manifest
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.history import events as ev
from cotune.history.check import check
from cotune.history.files import HistoryWriter, read_history, worker_file

SETTINGS = {1: Setting(32, 1), 2: Setting(4, 2), 3: Setting(1, 2)}
CEILINGS = {1: 1e6, 2: 1e5, 3: 1e6}


def saved(at, number, kind, generation, version, step, checkpoint=None):
    grant = Grant(CEILINGS[version], 0)
    configuration = Configuration(
        "job", generation, version, step, SETTINGS[version], grant, Reason("test", "")
    )
    manifest = checkpoint and Manifest(1, checkpoint, ())
    return ev.EntrySaved(at, Entry(number, kind, configuration, manifest))


def applied(at, generation, step, version):
    stamp = Stamp(generation, step, 0, version)
    return [ev.RoundApplied(at, "job", r, stamp, SETTINGS[version], 100 + step) for r in (0, 1)]


def counts(rate_at):
    total = 0.0
    for tick in range(40):
        total += rate_at(tick / 4) / 4
        yield ev.SpineCounted((tick + 1) / 4, "job", 0, total)


def sound():
    """Version 2 misses step 2 and is deferred to 4; the job then restarts from step 4."""
    return [
        ev.RunStarted(0, ev.FORMAT, "simulated", "test", FleetSpec(()), ("job",)),
        saved(0, 1, "generation", 1, 1, 1),
        *[ev.GenerationEntered(0, "job", rank, 1, 0, 100) for rank in (0, 1)],
        ev.RecipeDeclared(0, "job", 1, SETTINGS[1], (SETTINGS[2],)),
        ev.GrantHeard(0, "job", 0, 0, 1, 1.0),
        *applied(1, 1, 1, 1),
        saved(1.5, 2, "change", 1, 2, 2),
        *applied(2, 1, 2, 1),
        ev.GrantHeard(2.1, "job", 0, 0, 2, 1.0),
        saved(2.5, 3, "deferral", 1, 2, 4),
        *applied(3, 1, 3, 1),
        *applied(4, 1, 4, 2),
        *applied(5, 1, 5, 2),
        saved(5.2, 4, "checkpoint", 1, 2, 4, checkpoint=4),
        ev.CheckpointAcknowledged(5.3, "job", 1, 4),
        saved(6, 5, "generation", 2, 2, 5, checkpoint=4),
        *[ev.GenerationEntered(6, "job", rank, 2, 4, 104) for rank in (0, 1)],
        *applied(7, 2, 5, 2),
        *applied(8, 2, 6, 2),
        *applied(9, 2, 7, 2),
        *counts(lambda at: 1e6 if at < 2.75 else 1e5),
    ]


def judge(events):
    return check(sorted(events, key=lambda event: event.at))


def edit(kind, where, **changes):
    return [replace(e, **changes) if isinstance(e, kind) and where(e) else e for e in sound()]


def without(kind, where=lambda event: True):
    return [e for e in sound() if not (isinstance(e, kind) and where(e))]


def test_a_sound_history_passes_with_evidence_for_every_promise():
    verdict = judge(sound())
    assert verdict.violations == []
    assert all(verdict.evidence.values())
    assert verdict.counts_bound == verdict.counts_sending == 39


def rank_1_at(at):
    return lambda event: event.rank == 1 and event.at == at


def in_pods(*local, setting=None):
    """One round of local steps, by as many ranks."""
    stamp, setting = Stamp(1, 1, 0, 1), setting or Setting(32, 1, 4)
    return [ev.RoundApplied(1, "job", r, stamp, setting, 9, local=it) for r, it in enumerate(local)]


def test_pods_may_differ_from_each_other_after_local_steps():
    events = in_pods(ev.InPod(0, 4, 1), ev.InPod(0, 4, 1), ev.InPod(1, 3, 2))
    assert judge(events).violations == []


SPOILED = {
    "no-harm": [
        ("neither evidence", edit(ev.RecipeDeclared, lambda e: True, harmless=())),
        ("a job starts", edit(ev.RecipeDeclared, lambda e: True, default=SETTINGS[2])),
    ],
    "one-version": [
        ("applied Stamp", edit(ev.RoundApplied, rank_1_at(4), stamp=Stamp(1, 4, 0, 1))),
        ("ran at 32 bits", edit(ev.RoundApplied, rank_1_at(4), setting=SETTINGS[1])),
        ("weights differ", edit(ev.RoundApplied, rank_1_at(4), digest=7)),
        ("skipped", edit(ev.RoundApplied, rank_1_at(4), skipped=True)),
        ("merged", edit(ev.RoundApplied, rank_1_at(4), foreign_stamps=(Stamp(1, 4, 0, 1),))),
        ("in the same pod", in_pods(ev.InPod(0, 4, 1), ev.InPod(1, 4, 2), ev.InPod(1, 4, 3))),
        ("in the same pod", in_pods(ev.InPod(0, 4, 1), ev.InPod(0, 3, 1))),
        ("made 5 updates by itself", in_pods(ev.InPod(0, 5, 1))),
        ("made 1 updates by itself", in_pods(ev.InPod(0, 1, 1), setting=SETTINGS[1])),
        ("streamed it", in_pods(ev.InPod(0, 4, 1), None)),
        ("straight after", without(ev.RoundApplied, rank_1_at(2))),
    ],
    "saved-first": [
        ("never saved", [*sound(), *applied(10, 2, 8, 3)]),
        ("before it was saved", edit(ev.EntrySaved, lambda e: e.entry.number == 3, at=4.5)),
        ("unsaved version 0", [*sound(), ev.GrantHeard(6.5, "job", 0, 0, 0, 1.0)]),
        ("going back", [*sound(), *applied(5.5, 1, 6, 1)]),
        ("was replaced", [*sound(), saved(9, 5, "generation", 2, 3, 5, checkpoint=4)]),
        ("follows entry 5", [*sound(), saved(9, 7, "change", 2, 3, 9, checkpoint=4)]),
        ("version 2 to 1", [*sound(), saved(9, 6, "change", 2, 1, 9, checkpoint=4)]),
        (
            "skipping version 2",
            [
                saved(0, 1, "generation", 1, 1, 1),
                saved(0, 2, "change", 1, 2, 2),
                saved(0, 3, "change", 1, 3, 2),
                *applied(1, 1, 1, 1),
                *applied(2, 1, 2, 3),
            ],
        ),
    ],
    "never-guessed": [
        ("not 4 bits x2", edit(ev.RoundApplied, lambda e: e.at == 5, setting=SETTINGS[3])),
        ("names step 4", without(ev.RoundApplied, lambda e: e.at == 3) + applied(3, 1, 3, 2)),
    ],
    "checkpoints": [
        ("though step 4", edit(ev.GenerationEntered, rank_1_at(6), after_step=3)),
        ("other weights", edit(ev.GenerationEntered, rank_1_at(6), digest=7)),
        ("does not hold it", [*sound(), ev.CheckpointAcknowledged(9, "job", 2, 6)]),
        ("checkpoint 4 to 0", [*sound(), saved(9, 6, "change", 2, 3, 9)]),
    ],
    "send-rate": [
        ("ran ahead", [*without(ev.SpineCounted), *counts(lambda at: 1e6)]),
        ("ran ahead", [*without(ev.SpineCounted), *counts(lambda at: 1.1e5)]),
        ("higher ceiling", [*sound(), ev.GrantHeard(6.5, "job", 0, 0, 1, 1.0)]),
        ("higher ceiling", without(ev.GrantHeard, lambda e: e.version == 2)),
    ],
}


@pytest.mark.parametrize(
    ("promise", "words", "events"),
    [pytest.param(p, w, e, id=w) for p, cases in SPOILED.items() for w, e in cases],
)
def test_a_spoiled_history_is_caught(promise, words, events):
    assert any(v.promise == promise and words in v.text for v in judge(events).violations)


@pytest.mark.parametrize(
    ("handed_on", "step", "is_sound"), [(1, 5, True), (0, 5, False), (1, 4, False)]
)
def test_a_later_step_goes_on_only_from_a_checkpoint_of_the_state_that_it_followed(
    handed_on, step, is_sound
):
    events = [event for event in sound() if event.at < 5.1] + [
        saved(6, 4, "generation", 2, 2, 5),
        ev.GenerationEntered(6, "job", 1, 2, 4, 104, carried_from=handed_on),
        saved(7, 5, "checkpoint", 2, 2, 5, checkpoint=4),
        ev.CheckpointAcknowledged(7, "job", 2, 4),
        ev.GenerationEntered(8, "job", 0, 3, step, 100 + step, carried_from=1),
    ]
    breaches = [v.text for v in judge(events).violations if "though a later one saved" in v.text]
    assert bool(breaches) != is_sound


def test_a_replaced_gateway_that_wakes_does_not_speak_for_its_successor():
    successor = ev.GrantHeard(6, "job", 0, 0, 2, 1.0, generation=2)
    woken = ev.GrantHeard(6.5, "job", 0, 0, 1, 1.0, generation=1)
    assert judge([*sound(), successor, woken]).violations == []


def test_a_lost_gateways_ceiling_ends_with_its_generation():
    lost = ev.GrantHeard(0, "job", 0, 0, 1, 1.0, generation=1)
    successor = ev.GrantHeard(6, "job", 1, 0, 2, 1.0, generation=2)
    events = [*without(ev.GrantHeard | ev.SpineCounted), lost, successor, *counts(lambda at: 5e5)]
    assert any("ran ahead" in each.text for each in judge(events).violations)


def test_a_version_that_a_generation_begins_under_a_lower_ceiling_is_held_to_that():
    def lowered(event):
        if not (isinstance(event, ev.EntrySaved) and event.entry.number == 5):
            return event
        configuration = event.entry.configuration
        configuration = replace(configuration, grant=configuration.grant.lowered(1e4))
        return replace(event, entry=replace(event.entry, configuration=configuration))

    events = [*sound(), ev.GrantHeard(6, "job", 0, 0, 2, 1.0, generation=2)]
    assert not judge(events).violations
    assert any("ran ahead" in each.text for each in judge(map(lowered, events)).violations)


@pytest.mark.parametrize(("digest", "breaches"), [(101, 0), (7, 1)])
def test_the_weights_of_a_save_for_a_signal_are_compared(digest, breaches):
    events = [
        *applied(1, 1, 1, 1),
        ev.GenerationEntered(2, "job", 0, 2, 1, 101, carried_from=1),
        ev.CheckpointAcknowledged(3, "job", 2, 1),
        ev.GenerationEntered(4, "job", 0, 3, 1, digest),
    ]
    assert sum("other weights" in each.text for each in judge(events).violations) == breaches


def test_a_clock_that_steps_back_is_no_breach(tmp_path):
    rounds = [applied(at, 1, step, 1)[0] for step, at in enumerate((5, 6, 5.5, 6.5), 1)]
    HistoryWriter(tmp_path, worker_file("job", 0)).write_all(rounds)
    assert check(read_history(tmp_path)).violations == []


def test_two_launches_of_a_rank_write_to_different_files(monkeypatch):
    first = worker_file("job", 0)
    monkeypatch.setattr(os, "getpid", lambda: 0)
    assert worker_file("job", 0) != first


def test_a_file_that_cannot_be_opened_is_refused_by_name(tmp_path):
    (tmp_path / "run.jsonl").symlink_to(tmp_path / "gone")
    with pytest.raises(InputError, match=r"run\.jsonl: No such file"):
        read_history(tmp_path)


def test_a_burst_within_one_interval_is_no_breach():
    burst = counts(lambda at: 4e5 if at == 6 else 0)
    assert judge([*without(ev.SpineCounted), *burst]).violations == []


def test_the_command_exits_1_and_names_the_first_breach(tmp_path):
    HistoryWriter(tmp_path, "run").write_all(sound())
    assert CliRunner().invoke(app, ["check", str(tmp_path)]).exit_code == 0
    HistoryWriter(tmp_path, "more").write_all(applied(10, 2, 8, 3))
    result = CliRunner().invoke(app, ["check", str(tmp_path)])
    assert result.exit_code == 1
    assert "step 8 of generation 2 ran under version 3" in result.output


@pytest.mark.parametrize("kept", [0, 1])
def test_a_history_in_which_no_job_ran_does_not_pass(tmp_path, kept):
    HistoryWriter(tmp_path, "run").write_all([ev.RunEnded(1.0)][:kept])
    result = CliRunner().invoke(app, ["check", str(tmp_path)])
    assert result.exit_code != 0
    assert "nothing to check" in result.output + str(result.exception)


def test_a_damaged_history_is_refused_by_file_and_line(tmp_path):
    (tmp_path / "run.jsonl").write_text('{"event": "RunEnded", "at": 1}\nnonsense\n')
    with pytest.raises(InputError, match=r"run\.jsonl, line 2"):
        read_history(tmp_path)


def test_odd_job_names_get_files_of_their_own_inside_the_folder(tmp_path):
    names = ["a/../../b", "a_.._.._b", "\0", "ü" * 200]
    for name in names:
        HistoryWriter(tmp_path / "run", name).write(ev.Note(0, name))
    assert len(list(tmp_path.rglob("*.jsonl"))) == len(names)
    assert sorted(event.text for event in read_history(tmp_path / "run")) == sorted(names)


@pytest.mark.parametrize(("digest", "ledger", "breaches"), [(7, 0, 0), (8, 0, 1), (7, 1, 1)])
def test_only_with_no_ledger_may_a_job_resume_from_a_checkpoint_that_no_lead_heard_of(
    digest, ledger, breaches
):
    """Generation 2 settles step 2 and saves it."""
    events = [
        *[saved(0, 1, "generation", 1, 1, 1)] * ledger,
        *applied(1, 1, 1, 1),
        ev.CheckpointAcknowledged(1.5, "job", 1, 1),
        *applied(2, 1, 2, 1),
        ev.GenerationEntered(3, "job", 0, 2, 2, 102, carried_from=1),
        ev.PodWeightsHeld(4, "job", 0, 2, 2, 7),
        ev.GenerationEntered(5, "job", 0, 3, 2, digest),
    ]
    assert sum("other weights" in each.text for each in judge(events).violations) == breaches
