"""Random models, optimizers and objects come back from a checkpoint equal, or are refused."""

import enum
import random
import types
from collections import Counter, OrderedDict, UserDict, defaultdict, deque, namedtuple
from copy import deepcopy

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn, optim

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import model_files
from cotune.torch import Job
from cotune.torch.checkpoint import own_state, snapshots
from cotune.torch.checkpoint.own_state import OWN_EXTRA_BYTES

Best = namedtuple("Best", "loss step")
Phase = enum.IntEnum("Phase", "warm cold")
RANKS = 3


class Options(dict):
    def __init__(self, *items):
        super().__init__(*items)
        self.__dict__ = self


class Tagged(list):
    def __init__(self, items, tag):
        super().__init__(items)
        self.tag = tag


class Held:
    def __init__(self, value=None):
        self.value = value

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, saved):
        self.value = saved["value"]


LEAVES = [
    lambda: None,
    lambda: float("nan"),
    lambda: -(2**70),
    lambda: "ü\ud800",
    lambda: b"",
    lambda: {3, "a", (1, 2)},
    lambda: Counter("aab"),
    lambda: Phase.cold,
    lambda: torch.Size([2, 3]),
    lambda: torch.randn(3).max(0),
    lambda: torch.randn(4, 6)[:, :3],
    lambda: torch.randn(4, 6).T,
    lambda: torch.randn(3).expand(2, 3),
    lambda: torch.randn(5).bfloat16()[::2],
    lambda: torch.randn(3, dtype=torch.complex64).conj(),
    lambda: torch.randn(2, 2, dtype=torch.complex128),
    lambda: torch.empty(0, 2, dtype=torch.int16),
    lambda: torch.tensor(True),
    lambda: nn.Parameter(torch.randn(2)),
    lambda: np.float16(0.1),
    lambda: np.str_(""),
    lambda: np.zeros((0, 3)),
    lambda: np.arange(6, dtype=">i2").reshape(2, 3).T,
    lambda: np.array(["2020-01-01"], "datetime64[D]"),
    lambda: np.ma.array([1.5, 2], mask=[0, 1], fill_value=7),
    lambda: np.ma.array([1, 2]),
    lambda: np.array([(1, [2.5, 3])], [("action", "i4"), ("reward", "f4", 2)]),
    lambda: np.rec.array([(1, 2.5)], [("action", "i4"), ("reward", "f4")]),
]
UNSTORABLE = [
    object,
    lambda: np.array([None]),
    lambda: torch.eye(2).to_sparse(),
    lambda: torch.ones(2, device="meta"),
]
OPTIMIZERS = [
    lambda p: optim.SGD(p, 0.1, momentum=0.9),
    lambda p: optim.AdamW(p, amsgrad=True),
    *(optim.SGD, optim.Adam, optim.RMSprop, optim.Adagrad, optim.NAdam, optim.Adafactor),
    *(optim.Adamax, optim.RAdam, optim.ASGD, optim.Rprop, optim.Adadelta),
]


def value(draw, order, leaves, depth=0):
    """`draw` decides what it is, and `order` only the order of its plain dictionaries."""
    if depth == 3 or draw.random() < 0.25 * depth:
        return draw.choice(leaves)()
    items = [value(draw, order, leaves, depth + 1) for _ in range(draw.randint(2, 4))]
    pairs = list(zip(draw.sample([0, "0", "a.b", "a", (1, "b"), None], 4), items, strict=False))
    shuffled = order.sample(pairs, len(pairs))
    kinds = [items, tuple(items), deque(items, 9), Best(*items[:2]), Tagged(items, "tag")]
    kinds += [dict(shuffled), defaultdict(list, shuffled), OrderedDict(pairs)]
    return draw.choice([*kinds, Options((str(key), it) for key, it in pairs)])


def layer(draw):
    made = draw.choice([nn.Linear, nn.Embedding, nn.GRUCell])(
        draw.randint(1, 9), draw.randint(1, 9)
    )
    if draw.random() < 0.3:
        made = nn.Conv2d(2, 3, 2).to(memory_format=torch.channels_last)
    buffer = draw.choice([torch.empty(0), torch.randn(3, dtype=torch.complex64), torch.arange(3)])
    made.register_buffer("kept", buffer)
    return made.to(torch.bfloat16) if draw.random() < 0.2 and not buffer.is_complex() else made


def worker(monkeypatch, seed, rank, has_trained, leaves=LEAVES):
    for name, its in {"RANK": rank, "WORLD_SIZE": RANKS, "COTUNE_DISABLE": 1}.items():
        monkeypatch.setenv(name, str(its))
    monkeypatch.setenv("MASTER_ADDR", "127.0.0.1")
    draw, order = random.Random(seed), random.Random(rank)
    torch.manual_seed(has_trained)
    layers = [layer(draw) for _ in range(draw.randint(2, 5))]
    model = nn.Sequential(*layers, nn.BatchNorm1d(2), layers[0])
    weights, count = list(model.parameters()), draw.randint(1, 3)
    groups = [{"params": weights[n::count], "lr": 0.1 / (n + 1)} for n in range(count)]
    optimizer = draw.choice(OPTIMIZERS)(groups)
    objects = {"own": Held(), "large": Held(), "shared": Held()}
    if has_trained:
        for weight in order.sample(weights, rank):  # As a log may, before the optimizer has any.
            optimizer.state[weight].get("exp_avg")
        for weight in weights:
            weight.grad = torch.randn_like(weight)
        optimizer.step()
        if rank == 0:
            optimizer.state[weights[0]]["logged"] = torch.ones(99)
        large = torch.randn(OWN_EXTRA_BYTES // 4, 2)[:, 0]
        objects["large"].value = [large, value(draw, order, leaves)]
        objects["shared"].value = value(draw, order, leaves)
        objects["own"].value = value(random.Random(seed * RANKS + rank), order, leaves)
    state = dict(order.sample([(name, objects[name]) for name in ("own", "large")], 2))
    job = Job(model, optimizer, [0] * 9, state=state, shared={"shared": objects["shared"]})
    return job._learner.state, {"model": model, "optimizer": optimizer, **objects}


def assert_same(ours, theirs):
    assert type(ours) is type(theirs)
    match ours:
        case torch.Tensor():
            torch.testing.assert_close(ours, theirs, rtol=0, atol=0)
            assert ours.requires_grad == theirs.requires_grad
        case dict():
            assert ours.keys() == theirs.keys()
            assert not isinstance(ours, OrderedDict) or list(ours) == list(theirs)
            assert getattr(ours, "default_factory", 0) == getattr(theirs, "default_factory", 0)
            assert not isinstance(ours, Options) or vars(ours) is ours
            for key in ours:
                assert_same(ours[key], theirs[key])
        case list() | tuple() | deque():
            for name in "tag", "maxlen":
                assert getattr(ours, name, 0) == getattr(theirs, name, 0)
            for pair in zip(ours, theirs, strict=True):
                assert_same(*pair)
        case set():
            assert ours == theirs
        case _:
            assert repr(ours) == repr(theirs)


def save(states, shards):
    """Each shard is made by another rank, as far as there are ranks."""
    own = {rank: state.own_part() for rank, state in enumerate(states)}
    own_state.check_alike(own.values())
    shared = [states[shard % RANKS].shared_shard(shard, shards) for shard in range(shards)]
    return [*shared, snapshots.bundle(0, own)]


@pytest.mark.parametrize("seed", range(60))
def test_what_is_saved_in_several_shards_by_several_ranks_comes_back_equal(monkeypatch, seed):
    states, before = zip(*(worker(monkeypatch, seed, r, True) for r in range(RANKS)), strict=True)
    shards = save(states, 1 + seed % 4)
    for rank in range(RANKS):
        state, after = worker(monkeypatch, seed, rank, False)
        state.load([memoryview(bytearray(it)) for it in shards] if rank else shards)
        for name, part in after.items():
            saved = before[rank if name == "own" else 0][name]
            assert_same(part.state_dict(), saved.state_dict())
    plain = worker(monkeypatch, seed, 0, False)[1]["model"]
    plain.load_state_dict(safetensors.torch.load(model_files(shards)["model.safetensors"]))
    assert_same(plain.state_dict(), before[0]["model"].state_dict())


@pytest.mark.parametrize("seed", range(len(UNSTORABLE)))
def test_what_could_not_come_back_is_refused_before_the_first_step(monkeypatch, seed):
    with pytest.raises(InputError, match="a checkpoint cannot hold"):
        worker(monkeypatch, seed, 0, True, [UNSTORABLE[seed]])


def test_shards_of_ranks_that_hold_different_tensors_are_told_apart():
    state = {"parts": {"model": {"a": torch.ones(2), "b": torch.ones(2)}}}
    other = deepcopy(state)
    other["parts"]["model"]["b"] = torch.ones(3)
    shards = snapshots.pack(state, 0, 2), snapshots.pack(other, 1, 2)
    assert len(set(map(snapshots.layout_of, shards))) == 2
    with pytest.raises(InputError, match="do not fit together"):
        snapshots.unpack(shards)


def test_a_defaultdict_gets_its_factory_from_the_script_and_any_mapping_is_saved(tmp_path):
    def job(held, **options):
        model = nn.Linear(1, 1)
        return Job(model, optim.SGD(model.parameters()), [0], state={"held": held}, **options)

    fixed = types.MappingProxyType({"a": 1})
    job(Held({"sums": defaultdict(lambda: 7, a=1), "fixed": fixed})).export(tmp_path)
    job(held := Held({"sums": defaultdict(lambda: 7)}), resume=tmp_path)
    assert held.value == {"sums": {"a": 1}, "fixed": {"a": 1}} and held.value["sums"]["b"] == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it comes back as a dict")
def test_a_mapping_that_is_no_dict_keeps_its_class():
    assert isinstance(snapshots.unpack([snapshots.pack({"it": UserDict(a=1)})])[0]["it"], UserDict)


def test_a_class_that_the_script_no_longer_has_comes_back_plain(caplog):
    packed = snapshots.pack({"best": Best(0.5, 7)}).replace(b"Best", b"Gone")
    assert snapshots.unpack([packed])[0] == {"best": (0.5, 7)}
    assert "Gone is not defined" in caplog.text
