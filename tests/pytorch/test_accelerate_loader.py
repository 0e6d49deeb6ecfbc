"""The training loader gives stock's rows and draws, however the script uses it or is resized."""

import signal
import time

import pytest
import torch
from torch.utils.data import DataLoader, Dataset

from cotune.torch.engines.shared_loop import SharedLoop
from rigs.ports import free_port
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from accelerate import DataLoaderConfiguration, skip_first_batches

from tests.pytorch.accelerate_scripts import NEVER_FREED, make_accelerator, preempt, resume

ROWS, BATCH = 23, 2


class Jittered(Dataset):
    def __init__(self, draws):
        self.draws = draws

    def __len__(self):
        return ROWS

    def __getitem__(self, row):
        return row, torch.rand(1) if self.draws else torch.ones(1)


def read(habits, stop=None, is_stock=False):
    """By epoch: the batches that it trains on, each with its draws. `stop` is an epoch's batch."""
    config = DataLoaderConfiguration(
        use_seedable_sampler="seedable" in habits, use_stateful_dataloader="stateful" in habits
    )
    options = {"pin": (32, 1)} | ({"epochs": 3} if "budget" in habits else {})
    accelerator = make_accelerator(None if is_stock else options, dataloader_config=config)
    torch.manual_seed(accelerator.process_index * {"seedable", "stateful"}.isdisjoint(habits))
    model, seen = torch.nn.Linear(1, 1), {}
    data = Jittered("process" in habits or "jitters" in habits)
    given = {"drop_last": "drops" in habits}
    given |= {"num_workers": 1, "multiprocessing_context": "fork"} if "process" in habits else {}
    parts = (
        model,
        torch.optim.SGD(model.parameters()),
        DataLoader(data, BATCH * (1 + ("doubled" in habits)), True, **given),
    )
    model, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    place = resume(accelerator)
    for epoch in range(place.epoch, 3):
        skips = "skips" in habits and epoch < 2
        skip = skip_first_batches if "by function" in habits else accelerator.skip_first_batches
        first = place.first_batch(epoch) or skips * (1 + epoch)
        batches = skip(loader, first) if first else loader
        for number, (rows, inputs) in enumerate(batches, 1):
            accelerator.backward(model(inputs).sum())
            optimizer.step()
            gathered = accelerator.gather_for_metrics(rows).tolist()
            seen.setdefault(epoch, []).append((gathered, inputs.tolist(), torch.rand(1).item()))
            if stop == (epoch, number):
                preempt()
            if number == 2 and "reads inside" in habits:
                with torch.no_grad():
                    list(loader)
        with torch.no_grad():
            for rows, _ in loader if "reads" in habits else ():
                seen.setdefault(epoch, []).append(rows.tolist())
        if stop == (epoch, "end"):
            preempt(waits=True)
    accelerator.end_training()
    return seen


def resize(launcher, workers):
    launcher.workers = launcher.environment["WORLD_SIZE"] = workers
    return launcher


def stop_at(launcher, habits, stop):
    for worker in [launcher.start(rank, read, habits, stop) for rank in range(launcher.workers)]:
        worker.process.join()
        assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    if "process" in habits:  # It was forked with the process group's port, and outlives its rank.
        launcher.environment["MASTER_PORT"] = free_port()


@pytest.mark.parametrize(
    ("habits", "workers", "stop"),
    [
        (["reads"], 2, (0, "end")),
        (["reads", "seedable", "budget"], 2, (1, 2)),
        (["skips"], 2, (1, 2)),
        (["skips", "by function"], 2, (1, 2)),
        (["skips", "seedable", "budget"], 1, (0, 1)),
        (["reads", "stateful", "process"], 2, (0, 1)),
    ],
    ids=str,
)
def test_it_draws_what_stocks_does(issue_ticket, tmp_path, habits, workers, stop):
    if "stateful" in habits:
        pytest.importorskip("torchdata")
    stop_at(launcher := on_cluster(issue_ticket, tmp_path, workers), habits, stop)
    stock = Launcher(tmp_path, "ddp", workers).run(read, habits, None, True)
    epoch, done = stop[0], 6 if stop[1] == "end" else stop[1]
    for ours, theirs in zip(launcher.run(read, habits), stock, strict=True):
        assert ours == {it: theirs[it][done * (it == epoch) :] for it in range(epoch, 3)}


def read_with_a_late_thread(*arguments):
    """The worker's own thread wakes late, as on a busy machine."""
    begin = SharedLoop._stand_in

    def late(loop):
        sleep = loop._sleep
        loop._sleep = lambda timeout: (sleep(timeout), time.sleep(0.03))
        begin(loop)

    SharedLoop._stand_in = late
    return read(*arguments)


def test_these_tests_stop_at_their_step_however_late_the_lead_hears(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    for worker in [launcher.start(it, read_with_a_late_thread, [], (1, 2)) for it in (0, 1)]:
        worker.process.join()
    assert len(launcher.run(read, [])[0][1]) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it draws at other moments")
def test_so_it_does_between_the_scripts_own_draws(tmp_path):
    [ours, _] = Launcher(tmp_path, "cotune").run(read, ["jitters"])
    assert ours[1][0] == Launcher(tmp_path, "ddp").run(read, ["jitters"], None, True)[0][1][0]


def test_training_on_after_a_reading_inside_the_epoch_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match=r"InputError.*prepare a second loader"):
        Launcher(tmp_path, "cotune", 1).run(read, ["reads inside"])


def rows_of(batches):
    return [row for rows, *_ in batches for row in rows]


@pytest.mark.parametrize(
    ("habits", "before", "done", "after", "rest"),
    [
        ([], 1, 3, 2, 17),
        ([], 2, 5, 1, 3),
        (["drops"], 2, 1, 3, 18),
        (["drops"], 2, 2, 3, 12),
        (["drops"], 1, 10, 2, 0),
    ],
    ids=str,
)
def test_a_resize_goes_on_in_its_shuffle(issue_ticket, tmp_path, habits, before, done, after, rest):
    habits = [*habits, "budget"]
    stop_at(launcher := on_cluster(issue_ticket, tmp_path, before), habits, (1, done))
    order = rows_of(Launcher(tmp_path, "ddp", before).run(read, [], None, True)[0][1])
    if before == 1:  # Its shuffle follows the first epoch's draws.
        order = rows_of(Launcher(tmp_path, "ddp", 1).run(read, habits, None, True)[0][1])
    seen = resize(launcher, after).run(read, habits)[0]
    assert rows_of(seen.get(1, ())) == order[done * before * BATCH :][:rest]
    assert len({*rows_of(seen[2])}) == ROWS - ROWS % (after * BATCH) * ("drops" in habits)


def test_a_resized_epochs_end_can_be_resumed(issue_ticket, tmp_path):
    stop_at(launcher := on_cluster(issue_ticket, tmp_path, 1), ["budget"], (1, 3))
    stop_at(resize(launcher, 2), ["budget"], (1, "end"))
    assert sorted(rows_of(launcher.run(read, ["budget"])[0][2])) == [*range(ROWS)]


def test_an_epochs_rest_is_evened_for_another_batch_size(issue_ticket, tmp_path):
    stop_at(launcher := on_cluster(issue_ticket, tmp_path), ["budget"], (1, 1))
    assert len({*rows_of(launcher.run(read, ["budget", "doubled"])[0][1])}) == ROWS - 2 * BATCH
