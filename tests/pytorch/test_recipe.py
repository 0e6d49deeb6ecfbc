import os
import socket
import sqlite3
from contextlib import closing, nullcontext

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader, IterableDataset, TensorDataset

from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.checkpoint.data_identity import DataIdentity
from cotune.torch.checkpoint.recipe import Recipe
from cotune.torch.update.schedule import Schedule
from tests.pytorch.toys import classifier, points


def digest(model=None, optimizer=torch.optim.SGD, rate=0.1, decay=0.9, count=100, **options):
    model = model or classifier()
    optimizer = optimizer(model.parameters(), lr=rate)
    scheduler = LambdaLR(optimizer, lambda step: decay**step) if decay else None
    loader = points(count, shuffle=True)
    return Job(model, optimizer, loader, scheduler=scheduler, **options)._spec.recipe


def test_the_seed_and_the_tuners_limits_are_no_part_of_a_recipe():
    assert digest() == digest(classifier(seed=1), seed=5, min_bits=4, weight=2) != ""


@pytest.mark.parametrize(
    "change",
    [
        {"model": nn.Linear(8, 3)},
        {"optimizer": torch.optim.Adam},
        {"rate": 0.2},
        {"count": 200},
        {"accumulation": 2},
        {"max_grad_norm": 1.0},
    ],
    ids=lambda change: min(change),
)
def test_another_recipe_has_another_digest(change):
    assert digest(**change) != digest()


def test_a_function_for_the_rate_leaves_the_optimizers_in_the_digest():
    slow, fast = (digest(decay=None, rate=rate, lr=lambda _: 1) for rate in (0.1, 0.2))
    assert slow != fast


def admit(first, second):
    def build(data=range(8), data_id=None):
        optimizer = torch.optim.SGD(classifier().parameters())
        schedule = Schedule(optimizer, "none", 8, True)
        return Recipe(schedule, DataIdentity(DataLoader(data), (0, 1), None, data_id), 0, 1)

    saved = build(**first).state_dict()
    return build(**second()).admit(saved, other_batch=False)


class Holds:
    """No dataset of PyTorch's."""

    def __init__(self, held):
        self.held = held

    def __len__(self):
        return 8

    def __getitem__(self, index):
        raise AssertionError("a recipe reads no sample")


class Arrow:
    """As much of a table of Arrow's as a recipe uses."""

    def __init__(self, labels):
        self._labels = labels

    def __len__(self):
        return len(self._labels)

    def slice(self, start, length):
        return Arrow(self._labels[start : start + length])

    def to_pylist(self):
        return [{"label": label} for label in self._labels]


@pytest.mark.parametrize("kind", [list, torch.tensor, Arrow])
def test_other_rows_in_any_kind_of_dataset_are_refused(kind):
    first = {"data": Holds(kind(range(8)))}
    assert not admit(first, lambda: {"data": Holds(kind(range(8)))})
    with pytest.raises(InputError, match="holds other rows"):
        admit(first, lambda: {"data": Holds(kind(range(1, 9)))})


@pytest.mark.parametrize("kind", [TensorDataset, Holds, lambda it: Holds(it.tolist())])
def test_numbers_may_differ_in_their_last_bits_but_no_more(kind):
    values = torch.randn(999, 8, generator=torch.Generator().manual_seed(0))
    assert not admit({"data": kind(values)}, lambda: {"data": kind(values + 1e-6)})
    for other in values.flip(0), 1.1 * values:
        with pytest.raises(InputError, match="the dataset"):
            admit({"data": kind(values)}, lambda other=other: {"data": kind(other)})


@pytest.mark.parametrize(("offset", "spread"), [(101_325, 300), (0, 0.002)])
def test_an_array_is_held_to_its_own_spread(offset, spread):
    def launch(seed):
        other = torch.randn(400, generator=torch.Generator().manual_seed(seed)) * spread + offset
        return {"data": TensorDataset(torch.arange(400.0), other)}

    with pytest.raises(InputError, match="the dataset"):
        admit(launch(1), lambda: launch(2))


def test_a_dataset_may_hold_a_masked_array():
    masked = {"data": Holds(np.ma.masked_invalid([1, np.nan, 2]))}
    assert not admit(masked, lambda: masked)


@pytest.mark.parametrize("is_cache", [False, True])
def test_a_mapped_file_counts_unless_the_launch_has_written_it(tmp_path, is_cache):
    def launch(value):
        np.full(8, value).tofile(path := tmp_path / "mapped")
        if value or not is_cache:
            os.utime(path, (0, 0))
        return {"data": Holds(np.memmap(path, int))}

    with nullcontext() if is_cache else pytest.raises(InputError, match="other bytes"):
        assert not admit(launch(0), lambda: launch(1))


@pytest.mark.parametrize(
    ("name", "text", "same"),
    [
        ("moved", "one", True),
        ("data", "one and a log", True),
        ("other", "two", False),
        ("data", "two", False),
        ("data", "two, longer", False),
    ],
)
def test_a_dataset_that_names_a_file_is_known_by_its_bytes(tmp_path, name, text, same):
    def written(name, text):
        (tmp_path / name).write_text(text)
        os.utime(tmp_path / name, (0, 0))
        return {"data": Holds(str(tmp_path / name))}

    with nullcontext() if same else pytest.raises(InputError, match="reads other bytes"):
        assert not admit(written("data", "one"), lambda: written(name, text))


class Lazy(Holds):
    """Makes each sample from its settings."""

    def __init__(self, make, **settings):
        self.make, self.reads = make, 0
        vars(self).update(settings)

    def __getitem__(self, index):
        self.reads += 1
        return self.make(self, index)


@pytest.mark.parametrize(("first", "second"), [("english", "german"), (1, 2)])
def test_a_dataset_that_differs_only_in_a_name_or_a_number_is_refused(first, second):
    def launch(split):
        data = Lazy(lambda it, at: (torch.rand(3), {"text": f"{it.split} {at}"}), split=split)
        return {"data": data}

    assert not admit(launch(first), lambda: launch(first))
    with pytest.raises(InputError, match=r"dataset\.split has changed"):
        admit(launch(first), lambda: launch(second))


@pytest.mark.parametrize("setting", ["run", "folder", "base_seed"])
def test_any_other_setting_leaves_a_doubt_that_only_the_owner_can_settle(setting):
    def launch(value, name=None):
        return {"data": Lazy(None, **{setting: value}), "data_id": name}

    with pytest.raises(InputError, match=f"{setting} has changed.*pass data_id="):
        admit(launch(1), lambda: launch(2))
    assert not admit(launch(1), lambda: launch(2, "news"))
    assert not admit(launch(1, "news"), lambda: launch(2, "news"))
    with pytest.raises(InputError, match="data_id was 'news', and is now 'books'"):
        admit(launch(1, "news"), lambda: launch(1, "books"))


def test_a_name_does_not_excuse_other_rows():
    with pytest.raises(InputError, match="the dataset was 8 items"):
        admit({"data_id": "news"}, lambda: {"data": range(9), "data_id": "news"})


def test_a_changed_augmentation_hides_no_changed_split():
    def launch(split, crop):
        return {"data": Lazy(lambda it, at: f"{it.split} {at}", split=split, random_crop=crop)}

    with pytest.raises(InputError, match=r"dataset\.split has changed"):
        admit(launch("en", 32), lambda: launch("de", 64))


class Stream(IterableDataset):
    def __init__(self, make, **settings):
        self.make = make
        vars(self).update(settings)

    def __iter__(self):
        return iter(self.make(self))


def test_a_stream_that_differs_only_in_a_name_is_refused():
    def launch(word, run):
        return {"data": Stream(lambda it: it.word, word=word, run=run)}

    assert not admit(launch("english", "a"), lambda: launch("english", "b") | {"data_id": "en"})
    with pytest.raises(InputError, match=r"dataset\.word has changed"):
        admit(launch("english", "a"), lambda: launch("german", "a"))


@pytest.mark.parametrize("name", ["batch_size", "fold"])
def test_a_stream_that_differs_only_in_a_number_is_refused(name):
    def launch(value):
        return {"data": Stream(lambda it: range(value, 99, value), **{name: value})}

    with pytest.raises(InputError, match=f"{name} has changed"):
        admit(launch(4), lambda: launch(8))


@pytest.mark.parametrize(("text", "same"), [("one", True), ("another", False)])
def test_a_folder_that_has_only_moved_may_list_its_files_in_another_order(tmp_path, text, same):
    def launch(name, text, order):
        (folder := tmp_path / name).mkdir()
        (folder / "part").write_text(text)
        return {"data": Stream(lambda _: order, folder=str(folder))}

    with nullcontext() if same else pytest.raises(InputError, match="folder has changed"):
        assert not admit(launch("a", "one", "abcd"), lambda: launch("b", text, "dcba"))


def test_a_stream_that_takes_from_a_queue_loses_nothing_to_being_told_apart(tmp_path):
    def rows(stream):
        with closing(sqlite3.connect(stream.path)) as queue, queue:
            queue.execute("delete from queue")
        return range(9)

    with closing(sqlite3.connect(path := tmp_path / "queue")) as queue:
        queue.executescript("create table queue (row); insert into queue values (1);")
        admit({"data": Stream(rows, path=path)}, lambda: {"data": Stream(rows, path=path)})
        assert queue.execute("select * from queue").fetchall() == [(1,)]


def test_nor_does_one_that_reads_a_named_pipe(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with open(path, "r+b", buffering=0) as pipe:
        pipe.write(b"abcd")
        stream = {"data": Stream(lambda it: os.read(os.open(it.path, os.O_RDONLY), 1), path=path)}
        admit(stream, lambda: stream)
        pipe.write(b"e")
        assert pipe.read(9) == b"abcde"


def test_a_dataset_on_a_server_that_differs_only_in_a_name_is_refused():
    def fetched(data, index):
        socket.create_connection(server.getsockname()).close()
        return f"{data.split} {index}"

    with socket.create_server(("127.0.0.1", 0)) as server, pytest.raises(InputError):
        admit({"data": Lazy(fetched, split="en")}, lambda: {"data": Lazy(fetched, split="de")})


def test_a_ranks_own_part_fits_in_a_message_though_there_are_very_many_groups():
    model = nn.ParameterList(torch.zeros(1) for _ in range(3000))
    optimizer = torch.optim.AdamW([{"params": [each], "lr": 0.1} for each in model])
    state = Job(model, optimizer, [0], scheduler=LambdaLR(optimizer, lambda _: 1))._learner.state
    assert max(len(state.own_part()), len(state.recipe())) < 1 << 19
    state.vet(state.recipe())


def test_telling_datasets_apart_leaves_no_trace(tmp_path):
    def logs(*_):
        (tmp_path / "log").write_text("read")

    counted, drawn = Lazy(lambda it, at: torch.rand(1)), []
    for data in counted, Lazy(logs), range(8):
        torch.manual_seed(0)
        admit({"data": data}, lambda data=data: {"data": data})
        drawn.append(torch.rand(1).item())
    assert counted.reads == 0 and not (tmp_path / "log").exists() and len(set(drawn)) == 1


def test_a_file_that_the_launch_has_written_is_no_part_of_the_dataset(tmp_path):
    def written(text):
        (tmp_path / "log").write_text(text)
        return {"data": Holds(str(tmp_path / "log"))}

    assert not admit(written("one"), lambda: written("two"))


@pytest.mark.parametrize(
    ("rank", "sharded", "is_refused"), [(0, None, True), (1, None, False), (0, True, True)]
)
def test_another_name_is_refused_at_another_size_by_the_rank_that_saved(rank, sharded, is_refused):
    def build(split, *place):
        schedule = Schedule(torch.optim.SGD(classifier().parameters()), "none", 8, True)
        data = Lazy(lambda it, at: f"{it.split} {at}", split=split, workers=place[1])
        return Recipe(schedule, DataIdentity(DataLoader(data), place, sharded, None), *place)

    saved = build("en", 0, 1).state_dict()
    build("en", rank, 2).vet(saved, other_batch=True)
    with pytest.raises(InputError, match="split has changed") if is_refused else nullcontext():
        build("de", rank, 2).vet(saved, other_batch=True)
