"""A script and the operator are told alike how a job ended."""

import json

import pytest
import torch

from cotune.torch import Job
from cotune.torch.checkpoint.snapshots import bundle
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train


def outcome(claimant, options):
    model = classifier()
    job = Job(model, torch.optim.SGD(model.parameters()), points(), epochs=2, **options)
    train(job, model, lambda _: job.rank == claimant and job.stop(reached_target=True))
    return job.outcome


def claim_after_the_last_step():
    model = classifier()
    options = {"target_loss": 0.01, "stop_at_target": False, "max_steps": 3}
    job = Job(model, torch.optim.SGD(model.parameters()), points(), **options)
    steps = train(job, model, lambda it: job.rank * it.step == 3 and job.stop(reached_target=True))
    return len(steps), job.outcome


@pytest.mark.parametrize("engine", ["ddp", "cotune"])
def test_a_target_may_be_claimed_after_the_last_step_and_stays_so(issue_ticket, tmp_path, engine):
    pair = Launcher(tmp_path, engine)
    issue_ticket(f"last-word-{engine}", pair.environment["COTUNE_TICKET"])
    assert pair.run(claim_after_the_last_step) == [(3, "reached")] * 2
    if engine == "cotune":
        assert pair.run(claim_after_the_last_step) == [(0, "reached")] * 2


def judged(**options):
    model = classifier()
    options = {"target_loss": 0.01, "stop_at_target": False} | options
    return Job(model, torch.optim.SGD(model.parameters()), points(), **options), model


def test_a_worker_that_joins_a_job_as_it_ends_learns_that_the_target_was_claimed():
    (job, model), (joiner, _) = judged(), judged()
    train(job, model, lambda _: job.stop(reached_target=True))
    joiner._learner.restore(job._learner.state.pack())
    assert job.outcome == "reached" and joiner._learner.reached_target


def test_a_claim_is_not_of_a_model_that_has_trained_on_since(tmp_path):
    job, model = judged()
    train(job, model, lambda _: job.stop(reached_target=True))
    job.export(tmp_path / "export")
    later, model = judged(resume=tmp_path / "export", max_steps=5, target_loss=0.001)
    assert len(train(later, model)) == 3 and later.outcome == "missed"


@pytest.mark.parametrize(("taken_up", "ending"), [(3, (4, "reached")), (2, (7, "missed"))])
def test_a_request_to_stop_outlasts_a_restore_unless_that_goes_back(taken_up, ending):
    """As when streaming pods unite, just after one rank has asked."""
    (job, model), states = judged(max_steps=6), []

    def after_step(_):
        states.append(job._learner.state.pack())
        if len(states) == 3:
            job.stop(reached_target=True)
            job._learner.restore(states[taken_up - 1])

    assert (len(train(job, model, after_step)), job.outcome) == ending


@pytest.mark.parametrize(("stops", "steps"), [(False, 6), (True, 4)])
def test_a_rank_that_missed_steps_still_stops_but_claims_no_weights_that_it_never_saw(stops, steps):
    (others, theirs), (job, model) = judged(max_steps=3), judged(max_steps=6)
    states = []
    train(others, theirs, lambda _: states.append(others._learner.state.pack()))

    def after_step(result):
        if result.step == 1:
            job.stop(reached_target=True)
            if stops:
                job.stop()
            job._learner.restore(states[2])

    assert (train(job, model, after_step)[-1].step, job.outcome) == (steps, "missed")


@pytest.mark.parametrize(("target", "ending"), [(0.01, (1, "reached")), (0.001, (5, "missed"))])
def test_a_saved_claim_that_no_step_has_carried_is_not_of_a_lower_target(target, ending):
    (job, model), states = judged(max_steps=1), []
    state = job._learner.state

    def save(_):
        states.append([state.pack()[0], bundle(1, {0: state.own_part("reached")})])

    train(job, model, save)
    later, model = judged(max_steps=6, target_loss=target)
    later._learner.restore(states[0])
    assert (len(train(later, model)), later.outcome) == ending


@pytest.mark.parametrize(
    ("claimant", "options", "expected"),
    [
        (None, {}, "finished"),
        (None, {"target_loss": 0.01}, "missed"),
        (None, {"target_loss": 9, "stop_at_target": False}, "missed"),
        (1, {"target_loss": 0.01, "stop_at_target": False}, "reached"),
    ],
)
def test_outcomes(cotune, issue_ticket, tmp_path, capfd, claimant, options, expected):
    pair, name = Launcher(tmp_path, "cotune"), f"end-{len(options)}{claimant or 0}"
    issue_ticket(name, pair.environment["COTUNE_TICKET"])
    assert pair.run(outcome, claimant, options) == [expected] * 2
    capfd.readouterr()
    cotune("status", "--json")  # The table shows only ten of the jobs that have ended here.
    jobs = json.loads(capfd.readouterr().out)["fleet"]["jobs"]
    assert [job["state"] for job in jobs if job["name"] == name] == [expected]
