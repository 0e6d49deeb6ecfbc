"""torchdata's loader leaves its processes' generators out of its state."""

import random

import pytest
import torch
from torch.utils.data import IterableDataset

from tests.pytorch.test_hidden_generators import LOADING, Drawn, Noisy, Slotted, is_resumed, run

StatefulDataLoader = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader


class Counted(IterableDataset):
    done = 0

    def __iter__(self):
        while self.done < 10:
            self.done += 1
            yield torch.rand(()).item()
        self.done = 0

    def state_dict(self):
        return {"done": self.done}

    def load_state_dict(self, state):
        self.done = state["done"]


DATASETS = {
    "global": lambda: Drawn(random.random),
    "own": lambda: Drawn(Slotted(random.Random(1))),
    "stream": Counted,
}


@pytest.mark.parametrize("stop", [3, 4, 7])
@pytest.mark.parametrize("loading", ["processes", "lasting"])
@pytest.mark.parametrize("kind", DATASETS)
def test_its_processes_draw_on(kind, loading, stop, tmp_path):
    loaders = []

    def make():
        loaders.append(StatefulDataLoader(DATASETS[kind](), 5, **LOADING[loading]))
        return loaders[-1], Noisy(float)

    try:
        assert is_resumed(make, tmp_path, stop)
    finally:
        for loader in loaders:
            loader._iterator._shutdown_workers()


def test_its_collate_function_stays_the_scripts_while_the_job_runs():
    loader, seen = (
        StatefulDataLoader(range(8), 4, collate_fn=torch.tensor, **LOADING["lasting"]),
        [],
    )
    run(lambda: (loader, Noisy(lambda: seen.append(vars(loader).copy()) or 0)), 3)
    loader._iterator._shutdown_workers()
    assert {(it["collate_fn"], it["worker_init_fn"]) for it in seen} == {(torch.tensor, None)}


def test_the_script_gets_its_loader_back():
    loader = StatefulDataLoader(range(8), 4, collate_fn=torch.tensor, **LOADING["lasting"])
    run(lambda: (loader, Noisy(float)), 2)
    assert loader.collate_fn is torch.tensor
    assert [batch.tolist() for batch in loader] == [[0, 1, 2, 3], [4, 5, 6, 7]]
    loader._iterator._shutdown_workers()
