"""A loader that is open is never replayed, whatever becomes of a step."""

import os
import random
from contextlib import nullcontext

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.data.batches import Batches
from cotune.torch.dealing import Deal, rows_of
from tests.pytorch.test_generators import LOADERS, noise, seed_all

SAMPLES = 48
MODULES_OWN = random.Random(0)


class Fresh(IterableDataset):
    def __init__(self):
        self.given = []

    def __iter__(self):
        for _ in range(SAMPLES):
            self.given.append(float(os.urandom(1)[0]))
            yield {"value": torch.tensor(self.given[-1])}


class InPlace:
    def __init__(self):
        self.order, self.hardest = np.arange(SAMPLES), 1

    def __iter__(self):
        np.random.shuffle(self.order)
        return iter(self.order.tolist())


def marked(loader, rank=0, workers=1):
    batches = Batches(loader, rank, workers, None, None)
    batches.keeps_marks = True
    return batches


def from_a_peer(batches):
    state = batches.bookmark()
    state.origins = {}
    batches.load_state_dict({"bookmark": state.freeze()()})


@pytest.mark.parametrize("regroup", [Batches.rewind, from_a_peer])
@pytest.mark.parametrize("aborts", [False, True])
def test_a_stream_that_never_repeats_goes_on_through_a_new_generation(aborts, regroup):
    batches, seen = marked(DataLoader(stream := Fresh(), 4)), []

    def step(position):
        batches.seek(0, position)
        # As scripts do, it takes its batches apart and changes them in place.
        return [batches.take()[0].pop("value").add_(1) for _ in range(2) if batches.more]

    for position in range(0, SAMPLES, 8):
        if position:
            if aborts:
                step(position)
            regroup(batches)
        seen += torch.cat(step(position)).sub(1).tolist()
        batches.step_done()
    assert seen == stream.given


def test_a_worker_that_joins_between_steps_has_the_fingerprint_of_one_that_goes_on():
    old, new = (marked(DataLoader(range(SAMPLES), 2, shuffle=True), rank, 2) for rank in (0, 1))
    old.adopt(old.offer())
    old.seek(0, 0), old.take(), old.step_done()
    first, state = old.fingerprint, old.state_dict()
    old.rewind(), new.load_state_dict(state)
    old.seek(0, 4), new.seek(0, 4)
    assert first != old.fingerprint == new.fingerprint


def test_a_regroup_between_epochs_keeps_the_next_order_though_the_script_has_drawn():
    def run(regroups):
        seed_all(0)
        batches = marked(DataLoader(range(SAMPLES), SAMPLES // 2, shuffle=True), 0, 2)
        batches.adopt(batches.offer())
        assert not batches.seek(0, 0) and batches.more and batches.take() and not batches.more
        batches.step_done(), batches.adopt(batches.offer())
        noise()
        if regroups:
            batches.rewind(), batches.adopt(batches.offer())
        batches.seek(1, 0)
        return batches.more and batches.take()[0].tolist()

    assert run(regroups=True) == run(regroups=False)


def test_other_quotas_leave_the_sampler_as_the_script_has_set_it():
    samplers = InPlace(), InPlace()
    loaders = (DataLoader(range(SAMPLES), 2, sampler=it, collate_fn=list) for it in samplers)
    ranks, seen = [marked(loader, rank, 2) for rank, loader in enumerate(loaders)], []
    offer = ranks[0].offer()
    for number, quotas in enumerate([(2, 2), (3, 1), (4, 0), (2, 2), (1, 3), (2, 2)]):
        for batches, sampler, quota in zip(ranks, samplers, quotas, strict=True):
            batches.adopt(offer)
            batches.assign(Deal(rows_of(quotas, 2)))
            batches.seek(0, 8 * number)
            seen += [each for _ in range(quota) if batches.more for each in batches.take()[0]]
            batches.step_done()
            sampler.hardest += 1
    assert sorted(seen) == list(range(SAMPLES))
    assert [sampler.hardest for sampler in samplers] == [7, 7]


@pytest.mark.parametrize("kind", LOADERS)
def test_steps_that_are_done_again_draw_as_an_unbroken_run(kind):
    def run(share_aborted):
        seed_all(3)
        batches, seen, chance = marked(LOADERS[kind]()), [], random.Random(0)
        epoch = position = 0
        while epoch < 2:
            batches.seek(epoch, position)
            taken = [(batches.take()[0].tolist(), noise()) for _ in range(2) if batches.more]
            if chance.random() < share_aborted:
                batches.rewind()
                continue
            seen += taken
            epoch, position = (
                (epoch, position + batches.span(2)) if batches.more else (epoch + 1, 0)
            )
            batches.step_done()
        batches.close()
        return seen

    assert run(0.5) == run(0)


@pytest.mark.parametrize("cause", ["redone step", "other quotas"])
def test_a_modules_generator_draws_on_in_a_loaders_processes(cause):
    options = {"num_workers": 1, "multiprocessing_context": "fork"}
    loader = DataLoader(range(SAMPLES), 2, collate_fn=lambda _: MODULES_OWN.random(), **options)
    batches = Batches(loader, 0, 2, None, None, [[MODULES_OWN]], named=[MODULES_OWN])
    batches.keeps_marks = True

    def draw(position):
        batches.seek(0, position)
        return batches.more and batches.take()[0]

    first = draw(0)
    batches.step_done()
    if cause == "redone step":
        draw(4), batches.rewind()
    else:
        batches.assign(Deal(rows_of((3, 1), 2)))
    second = draw(4)
    batches.close()
    assert second != first


class Saved(InPlace):
    def state_dict(self):
        return vars(self)

    def load_state_dict(self, state):
        vars(self).update(state)


@pytest.mark.parametrize("kind", [Saved, InPlace])
def test_a_resume_keeps_what_the_script_set_on_its_sampler_or_is_refused(kind):
    def launch():
        seed_all(0)
        return marked(DataLoader(range(SAMPLES), 4, sampler=(sampler := kind()))), sampler

    first, sampler = launch()
    first.seek(0, 0)
    assert first.more and first.take()
    first.step_done()
    sampler.hardest = 9
    second, sampler = launch()
    second.load_state_dict(first.state_dict())
    with nullcontext() if kind is Saved else pytest.raises(InputError, match="hardest was 9"):
        second.seek(0, 4)
        assert sampler.hardest == 9


def test_a_rank_that_missed_steps_takes_the_generators_that_all_hold_alike():
    alike, apart = ([random.Random(seed) for seed in seeds] for seeds in ((7, 7), (0, 1)))
    loader = DataLoader(range(SAMPLES), 2)
    ranks = [Batches(loader, r, 2, 0, None, [[alike[r], apart[r]]]) for r in range(2)]
    for batches in ranks:
        batches.seek(0, 0)
        batches.step_done()
    alike[0].random(), apart[0].random()
    ranks[1].load_state_dict(ranks[0].state_dict())
    ranks[1].seek(0, 8)
    assert (alike[1].random(), apart[1].random()) == (alike[0].random(), random.Random(1).random())
