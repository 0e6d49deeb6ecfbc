"""A resume is exact or refused, wherever a script keeps a generator and whenever it makes it."""

import random
from collections import UserDict, UserList, deque
from functools import cache, partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader, IterableDataset, get_worker_info

from cotune.core.errors import InputError
from cotune.torch import Job, Session, finds, source
from cotune.torch.data.batches import Batches
from cotune.torch.data.loading import Loading
from cotune.torch.generators import Generators
from cotune.torch.making import is_made_anew
from cotune.torch.search import Walk
from tests.pytorch.toys import Line

STEPS, SAMPLES = 14, 20
GLOBAL = None
FORKED = {"num_workers": 2, "multiprocessing_context": "fork"}
LOADING = {"here": {}, "processes": FORKED, "lasting": FORKED | {"persistent_workers": True}}


class Drawn:
    def __init__(self, draw, size=SAMPLES):
        self.draw, self.size = draw, size

    def __len__(self):
        return self.size

    def __getitem__(self, index):
        return float(self.draw())


class Slotted:
    __slots__ = ("rng",)

    def __init__(self, rng=None):
        self.rng = rng

    def __call__(self):
        self.rng = self.rng or random.Random(1)
        return self.rng.random()


class Lazy:
    def __init__(self, seed=1):
        self.seed = seed

    def __call__(self):
        if not hasattr(self, "rng"):
            self.rng = torch.Generator()
            self.rng.manual_seed(self.seed)
        return torch.rand((), generator=self.rng)


class Opening:
    """It makes its generator along with something else."""

    def __init__(self, rng=None):
        self.rng, self.is_open = rng, False

    def __call__(self):
        if not self.is_open:
            self.rng, self.is_open = self.rng or np.random.default_rng(1), True
        return self.rng.random()


class Reseeding(Opening):
    """It has a generator, but seeds that as a process loads its first sample."""

    def __call__(self):
        if get_worker_info() and not self.is_open:
            self.rng.seed(get_worker_info().id)
            self.is_open = True
        return self.rng.random()


class Remade:
    def __call__(self):
        self.rng, self.last = np.random.default_rng(torch.randint(99, ()).item()), True
        return self.rng.random()


def closure():
    rng = np.random.RandomState(1)
    return lambda: rng.rand()


def nested(depth):
    holder = SimpleNamespace(rng=random.Random(1))
    for _ in range(depth):
        holder = SimpleNamespace(inner=holder)
    return holder


def innermost(holder):
    return innermost(holder.inner) if hasattr(holder, "inner") else holder.rng.random()


def global_one(rng):
    global GLOBAL
    GLOBAL = rng
    return draw_global


def draw_global():
    global GLOBAL
    GLOBAL = GLOBAL or random.Random(1)
    return GLOBAL.random()


def among_samples():
    """No search looks at each item of a long list of data."""
    items = [*range(999), random.Random(1), 0]
    return lambda: items[999].random()


def spawned(parent):
    return np.random.default_rng(parent.spawn(1)[0]).random()


DRAWS = {
    "slots": lambda: Slotted(random.Random(1)),
    "partial": lambda: partial(torch.rand, (), generator=torch.Generator().manual_seed(1)),
    "method": lambda: np.random.default_rng(1).random,
    "closure": closure,
    "deep": lambda: partial(innermost, nested(20)),
    "deque": lambda: partial(lambda held: held[0].random(), deque([random.Random(1)])),
    "global": lambda: global_one(np.random.default_rng(1)),
    "among samples": among_samples,
    "spawning generator": lambda: partial(spawned, np.random.default_rng(1)),
    "spawning seeds": lambda: partial(spawned, np.random.SeedSequence(1)),
    "late": Lazy,
    "late slot": Slotted,
    "late global": lambda: global_one(None),
    "remade": Remade,
}
DATASETS = {name: lambda make=make: Drawn(make()) for name, make in DRAWS.items()} | {
    "late, with more": lambda: Drawn(Opening()),
    "seeded late": lambda: Drawn(Reseeding(random.Random(1))),
    "wide": lambda: ConcatDataset([Drawn(Slotted(random.Random(n)), 1) for n in range(65)]),
    "wide and late": lambda: ConcatDataset([Drawn(Lazy(n), 2) for n in range(10)]),
}


class Noisy(Line):
    def __init__(self, draw):
        super().__init__()
        self.draw = draw


def run(make, steps, folder=None, **options):
    """What it drew in each step. `make` gives its loader and its model."""
    torch.manual_seed(0)
    loader, model = make()
    job, drawn = (
        Job(model, torch.optim.SGD(model.parameters()), loader, max_steps=steps, **options),
        [],
    )
    for step in job.steps():
        for batch in step:
            drawn.append((batch.tolist(), float(model.draw())))
            step.backward(model(batch), count=1)
        step.commit()
    if folder:
        job.export(folder)
    return drawn


def is_resumed(make, folder, stop):
    return run(make, stop, folder) + run(make, STEPS, resume=folder) == run(make, STEPS)


@pytest.mark.parametrize("loading", LOADING)
@pytest.mark.parametrize("kind", DATASETS)
def test_a_datasets_generator_is_resumed(kind, loading, tmp_path):
    def make():
        data = DATASETS[kind]()
        return DataLoader(data, len(data) // 4, True, **LOADING[loading]), Noisy(float)

    assert is_resumed(make, tmp_path, 7)


@pytest.mark.parametrize("kind", DRAWS)
def test_a_modules_generator_is_resumed(kind, tmp_path):
    assert is_resumed(lambda: (DataLoader(range(4)), Noisy(DRAWS[kind]())), tmp_path, 8)


def test_a_generator_that_only_the_script_can_make_is_refused_until_it_comes_sooner(tmp_path):
    def make(rng=None):
        return DataLoader(range(4)), Noisy(Opening(rng))

    first = run(make, 6, tmp_path)
    with pytest.raises(InputError, match=r"Set `self.rng` in `__init__`"):
        run(make, STEPS, resume=tmp_path)
    sooner = partial(make, np.random.default_rng())
    assert first + run(sooner, STEPS, resume=tmp_path) == run(make, STEPS)
    waived = run(make, STEPS, resume=tmp_path, keep=["generators"])
    assert not {it[1] for it in first} & {it[1] for it in waived[1:]}


def test_too_many_generators_for_a_checkpoint_are_refused(tmp_path, monkeypatch):
    for module in finds, source:
        monkeypatch.setattr(module, "ROOM_BYTES", 10_000)

    def make():
        return DataLoader(DATASETS["wide"](), 16), Noisy(float)

    first = run(make, 5, tmp_path)
    with pytest.raises(InputError, match="too many"):
        run(make, STEPS, resume=tmp_path)
    later = run(make, STEPS, resume=tmp_path, keep=["generators"])
    drawn = [it for batch, _ in first + later for it in batch]
    assert len(set(drawn)) == len(drawn)


@pytest.mark.parametrize("has_loader", [True, False])
def test_the_loops_own_generators_start_again_so_that_it_can_skip_them(has_loader, tmp_path):
    def noises(rng):
        while True:
            yield rng.random()

    def draws(steps, **options):
        plain, stream = random.Random(41), noises(np.random.default_rng(41))
        named, model, drawn = torch.Generator().manual_seed(41), Line(), []
        parts = model, torch.optim.SGD(model.parameters()), *[[1] * 4] * has_loader
        job = (Job if has_loader else Session)(
            *parts, max_steps=steps, state={"named": named}, **options
        )
        for step in job.steps():
            for _ in range(0 if drawn else job.own_steps):
                plain.random(), next(stream)
            for _ in step:
                drawn += plain.random(), next(stream), torch.rand((), generator=named).item()
                step.record(0.0)
            step.commit()
        job.export(tmp_path)
        return drawn

    assert draws(5) + draws(9, resume=tmp_path) == draws(9)


class SettingUp:
    """No attribute comes with its generator, or changes its type."""

    def __init__(self):
        self.rng, self.mean = None, 0.0

    def __call__(self):
        if self.rng is None:
            self.rng = random.Random(1)
            self.mean = 5.0
        return self.mean + self.rng.random()


class SettingUpElsewhere(SettingUp):
    def __call__(self):
        if self.rng is None:
            self.rng = self.open()
        return self.mean + self.rng.random()

    def open(self):
        self.mean = 5.0
        return random.Random(1)


class AskingTwice(SettingUp):
    def __call__(self):
        self.mean += 5.0 * (self.rng is None)
        self.rng = self.rng or random.Random(1)
        return self.mean + self.rng.random()


@pytest.mark.parametrize("loading", LOADING)
@pytest.mark.parametrize("kind", [SettingUp, SettingUpElsewhere, AskingTwice])
def test_a_resume_skips_none_of_a_datasets_set_up(kind, loading, tmp_path):
    def make():
        return DataLoader(Drawn(kind()), 5, **LOADING[loading]), Noisy(float)

    assert is_resumed(make, tmp_path, 7)


class Appending:
    def __init__(self):
        self.rngs, self.files = {}, []

    def __call__(self):
        if not self.rngs:
            self.rngs["noise"] = random.Random(1)
            self.files.append("opened")
        return len(self.files) + self.rngs["noise"].random()


@pytest.mark.parametrize("stop", [1, 7])
@pytest.mark.parametrize("loading", LOADING)
@pytest.mark.parametrize("kind", [Opening, Appending])
def test_each_part_of_a_dataset_sets_itself_up_once(kind, loading, stop, tmp_path):
    def make():
        data = ConcatDataset([Drawn(kind(), 2) for _ in range(10)])
        return DataLoader(data, 5, True, **LOADING[loading]), Noisy(float)

    assert is_resumed(make, tmp_path, stop)


def test_a_twin_sets_its_dataset_up_and_draws_on():
    def loading():
        return Loading(DataLoader(Drawn(SettingUp()), num_workers=1))

    real, twin = loading(), loading()
    next(batches := real.indexed(iter([[0], [1]])))
    twin.processes = real.processes.copy()
    twin.do_without_processes(None)
    twin.take_states(real.states())
    assert [*twin.indexed(iter([[1]]))] == [*batches]


def test_a_resume_is_refused_before_it_skips_a_modules_set_up(tmp_path):
    with pytest.raises(InputError, match=r"Set `self.rng` in `__init__`"):
        is_resumed(lambda: (DataLoader(range(4)), Noisy(SettingUp())), tmp_path, 7)


class SeedingEachUse(SettingUp):
    def __call__(self):
        if self.rng is None:
            self.rng, self.mean = torch.Generator(), 5.0
        self.rng.manual_seed(torch.randint(99, ()).item())
        return self.mean + torch.rand((), generator=self.rng)


def test_a_module_that_seeds_its_generator_for_each_use_is_not_refused(tmp_path):
    assert is_resumed(lambda: (DataLoader(range(4)), Noisy(SeedingEachUse())), tmp_path, 7)


def test_a_generator_that_each_evaluation_makes_for_itself_need_not_be_restored():
    class Evaluating:
        def on_validation_start(self):
            self.rng = torch.Generator().manual_seed(0)

        def validation_step(self):
            return torch.rand((), generator=self.rng)

    class AlsoTraining(Evaluating):
        def training_step(self):
            return torch.rand((), generator=self.rng)

    class ByAnOption(Evaluating):
        def on_validation_start(self):
            if self.is_noisy:
                self.other = torch.Generator().manual_seed(0)
            if self.once is None:
                self.once = torch.Generator().manual_seed(0)

    assert is_made_anew(Evaluating(), "rng") and not is_made_anew(AlsoTraining(), "rng")
    assert is_made_anew(ByAnOption(), "other") and not is_made_anew(ByAnOption(), "once")


def test_new_numbers_leave_a_constant_seed_as_it_is():
    seeds = np.random.SeedSequence(0).spawn(2)
    generators = Generators({"seed": seeds[0], "rng": np.random.default_rng(seeds[1])})
    constants = [it.generate_state(1) for it in seeds]
    seeding = generators.seeding(7)
    assert [it.generate_state(1) for it in seeds] == constants
    seeding.end()
    children, start = set(), generators.capture()
    for label in range(3):
        generators.restore(generators.branches(start, label))
        assert [it.generate_state(1) for it in seeds] == constants
        children.update(map(spawned, seeds))
    assert len(children) == 6


@pytest.mark.parametrize(("kind", "size"), [(UserDict, 100), (UserList, 1000)])
def test_records_are_not_searched(kind, size):
    assert len(Walk({"data": [kind() for _ in range(size)]}).holders) == 1


class Shuffling(IterableDataset):
    def __iter__(self):
        self.rng, self.rows = random.Random(1), [*range(10)]
        self.rng.shuffle(self.rows)
        return map(float, self.rows)


class ShufflingElsewhere(IterableDataset):
    def __iter__(self):
        self.open()
        return map(float, self.rows)

    def open(self):
        self.rng, self.rows = random.Random(1), [*range(10)]
        self.rng.shuffle(self.rows)


@pytest.mark.parametrize(
    ("kind", "stop"), [(Shuffling, 10), (Shuffling, 11), (ShufflingElsewhere, 11)]
)
def test_a_stream_may_make_its_generator_for_each_epoch(kind, stop, tmp_path):
    def make():
        return DataLoader(kind(), 2, **LOADING["lasting"]), Noisy(float)

    assert is_resumed(make, tmp_path, stop)


class Stream(IterableDataset):
    def __init__(self, draw):
        self.draw = draw

    def __iter__(self):
        return (float(self.draw()) for _ in range(10))


@pytest.mark.parametrize(
    ("kind", "loading", "stop"),
    [("among samples", "here", 3), ("closure", "here", 7), ("late", "lasting", 13)],
)
def test_a_stream_is_read_again_with_the_generator_as_it_was(kind, loading, stop, tmp_path):
    def make():
        return DataLoader(Stream(DRAWS[kind]()), 2, **LOADING[loading]), Noisy(float)

    assert is_resumed(make, tmp_path, stop)


def by_rank(kind, rank):
    if kind == "late":
        return Lazy(rank)
    items = [*range(999), random.Random(rank + 90), 0]
    return lambda: items[999].random()


@pytest.mark.parametrize("loading", ["here", "lasting"])
@pytest.mark.parametrize("kind", ["late", "among samples"])
def test_a_replacement_draws_new_numbers_from_them(kind, loading):
    def draws(rank, steps, state=None):
        torch.manual_seed(0)
        loader = DataLoader(Drawn(by_rank(kind, rank)), **LOADING[loading])
        (batches := Batches(loader, rank, 2, None, False)).start(None, False)
        drawn = []
        if state:
            batches.load_state_dict(state)
        for step in steps:
            batches.seek(0, 2 * step)
            drawn += batches.more and batches.take()[0].tolist()
            batches.step_done()
        state = batches.state_dict()
        batches.close()
        return drawn, state

    dead, lenders, state = draws(1, range(4))[0], draws(0, range(8))[0], draws(0, range(4))[1]
    assert len({*draws(1, range(4, 8), state)[0]} - {*dead, *lenders}) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its first state is never seen")
def test_a_step_that_made_a_generator_is_done_again_with_the_same_numbers():
    batches = Batches(DataLoader(Drawn(Lazy())), 0, 1, None, None)
    batches.keeps_marks, drawn = True, []
    for _ in range(2):
        batches.seek(0, 0)
        drawn.append(batches.more and batches.take()[0].item())
        batches.rewind()
    assert drawn[0] == drawn[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no name and no start")
def test_a_generator_that_is_made_late_where_no_search_leads_is_resumed(tmp_path):
    def make():
        cached = cache(lambda: random.Random(1))
        return DataLoader(range(4)), Noisy(lambda: cached().random())

    assert is_resumed(make, tmp_path, 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loop may skip it itself")
def test_a_loops_generator_that_state_does_not_name_is_resumed(tmp_path):
    def draws(steps, **options):
        rng, model, drawn = random.Random(43), Line(), []
        job = Job(model, torch.optim.SGD(model.parameters()), [1] * 4, max_steps=steps, **options)
        for step in job.steps():
            for _ in step:
                drawn.append(rng.random())
                step.record(0.0)
            step.commit()
        job.export(tmp_path)
        return drawn

    assert draws(5) + draws(9, resume=tmp_path) == draws(9)
