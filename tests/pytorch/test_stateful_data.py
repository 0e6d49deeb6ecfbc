"""A loader, or a part of one, that has a `state_dict` is resumed by it."""

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

from cotune.core.errors import InputError
from cotune.torch.data.batches import Batches
from tests.pytorch import hosting
from tests.pytorch.test_loaders import rest
from tests.pytorch.test_orders import assert_resumes
from tests.pytorch.toys import line_job

BATCHES = 20


class Seekable:
    """Its state is its place, which at an epoch's end is past the last batch."""

    def __init__(self):
        self.at = self.start = self.reads = 0
        self.level = 1

    def __iter__(self):
        start, self.start = self.start, 0
        for self.at in range(start + 1, BATCHES + 1):
            self.reads += 1
            yield torch.tensor([self.at * self.level, torch.rand(())])

    def state_dict(self):
        return {"at": self.at, "level": self.level}

    def load_state_dict(self, state):
        self.at, self.start, self.level = state["at"], state["at"], state["level"]


def run(loader, after_step=lambda job, step: None, **options):
    torch.manual_seed(0)
    (model, job), seen = line_job(loader, epochs=3, accumulation=2, **options), {}
    for step in job.steps():
        batches = []
        for batch in step:
            batches.append((batch.tolist(), torch.rand(()).item()))
            step.backward(model(batch), count=1)
        if (result := step.commit()).applied:
            seen[result.step] = batches
            after_step(job, result.step)
    return seen


@pytest.mark.parametrize("option", [None, "state", "shared"])
@pytest.mark.parametrize("saved_after", [7, 10, 20, 27])
def test_a_loader_goes_on_from_its_state_without_reading_its_epoch_again(
    tmp_path, saved_after, option
):
    def launch(loader, *given, **options):
        return run(loader, *given, **options, **{option: {"loader": loader}} if option else {})

    unbroken = launch(Seekable(), lambda job, step: step == saved_after and job.export(tmp_path))
    resumed = launch(loader := Seekable(), resume=tmp_path)
    assert resumed == {step: it for step, it in unbroken.items() if step > saved_after}
    assert loader.reads == 3 * BATCHES - 2 * saved_after


@pytest.mark.parametrize("saved_after", [7, 10])
def test_what_the_script_sets_in_it_after_a_step_is_kept(tmp_path, saved_after):
    class Rewinding(Seekable):
        def __iter__(self):
            yield from super().__iter__()
            self.at = 0

    def change_and_save(job, step):
        if step == saved_after:
            loader.level = 5
            job.export(tmp_path)

    unbroken = run(loader := Rewinding(), change_and_save)
    assert run(Rewinding(), resume=tmp_path) == dict([*unbroken.items()][saved_after:])


@pytest.mark.parametrize("saved_after", [7, 20, 27])
def test_a_loader_that_shuffles_in_its_first_read_goes_on_in_that_order(tmp_path, saved_after):
    class Shuffled(Seekable):
        def __iter__(self):
            order, start, self.start = torch.randperm(BATCHES), self.start, 0
            for self.at in range(start + 1, BATCHES + 1):
                yield order[self.at - 1]

    assert_resumes(tmp_path, Shuffled, saved_after)


class Decaying:
    def __init__(self):
        self.share = 1.0

    def __call__(self, samples):
        self.share *= 0.9
        return torch.tensor(samples) * self.share

    def state_dict(self):
        return {"share": self.share}

    def load_state_dict(self, state):
        self.share = state["share"]


class KeepsItsPlace(DistributedSampler):
    """As torchdata's, it skips to the place that it has loaded, even the end of an epoch."""

    given = skipped = 0

    def __iter__(self):
        self.given, self.skipped = self.skipped, 0
        for index in [*super().__iter__()][self.given :]:
            self.given += 1
            yield index

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.given = self.skipped = state["given"]


def with_stateful_parts():
    return DataLoader(range(40), 2, False, KeepsItsPlace(range(40), 1, 0), collate_fn=Decaying())


@pytest.mark.parametrize("saved_after", [7, 20, 27, 40])
def test_a_stock_loader_resumes_with_the_states_of_its_parts(tmp_path, saved_after):
    assert_resumes(tmp_path, with_stateful_parts, saved_after)


@pytest.mark.parametrize("make", [Seekable, with_stateful_parts])
@pytest.mark.parametrize(
    ("goes_back_to", "aborts"), [(None, 4), (None, 11), (1, 4), (1, 14), (4, 8), (4, 14), (11, 25)]
)
def test_an_abort_or_a_step_back_changes_no_batch(make, goes_back_to, aborts):
    unbroken = run(make())
    with hosting.aborting(goes_back_to, aborts):
        assert run(make()) == unbroken


def test_dealt_batches_go_on_from_the_state_on_other_workers():
    (first := Batches(Seekable(), 0, 2, 0, False)).seek(0, 0)
    assert all(first.more and first.take() for _ in range(7)) and first.more
    first.step_done()
    (second := Batches(loader := Seekable(), 2, 3, 0, False)).load_state_dict(first.state_dict())
    assert [int(batch[0]) for batch, _ in rest(second, 0, 14)] == [17, 20]
    assert loader.reads == 6


@pytest.mark.parametrize(("epoch", "position"), [(0, 40), (1, 0)])
def test_no_rank_takes_the_state_of_anothers_part(epoch, position):
    rest(first := Batches(Seekable(), 0, 2, 0, True))
    (second := Batches(Seekable(), 1, 2, 0, True)).load_state_dict(first.state_dict())
    with pytest.raises(InputError, match="lacks the state of rank 1's loader"):
        second.seek(epoch, position)
