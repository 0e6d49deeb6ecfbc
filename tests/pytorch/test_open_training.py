"""Scripts that a job trains otherwise than DDP would, with no refusal."""

import os
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Subset

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.tensors import hashes
from tests.lab.explorer.test_open_bugs import fails
from tests.pytorch.emulating import SUMMED, Script, emulated, trained
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_mirroring import MIRRORS, SUMS, launch
from tests.pytorch.test_scripts_edits import falling
from tests.pytorch.toys import classifier, points, train, weights


def weighing_by_position(pin):
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, points(96), epochs=1, accumulation=2, pin=pin)
    for step in job.steps():
        for number, (inputs, labels) in enumerate(step, 1):
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss / number, count=len(labels))
        step.commit()
    return weights(model)


@fails("other ranks' passes run in the script's own loop")
def test_a_mirrored_loss_may_follow_a_count_of_the_steps_passes(tmp_path):
    runs = (partial(weighing_by_position, pin) for pin in (SUMS, MIRRORS))
    (summed, _), (mirrored, _) = launch(tmp_path, *runs)
    if (apart := np.abs(summed - mirrored).max()) > 1e-5:
        pytest.fail(f"the weights ended {apart:.2g} from those of sums")


def holding_other_data():
    model, applied = classifier(), []
    data = Subset(points(96).dataset, range(int(os.environ["RANK"]), 96, 2))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    try:
        job = Job(model, optimizer, DataLoader(data, 4), epochs=1, accumulation=2, pin=MIRRORS)
        train(job, model, lambda result: applied.append(result.applied))
    except Exception as error:
        return sum(applied), repr(error)
    return sum(applied), ""


@fails("it is refused after two steps")
def test_a_mirrored_job_whose_ranks_hold_other_data_is_refused_before_any_step(tmp_path):
    [ranks] = launch(tmp_path, holding_other_data)
    assert any("different data" in said for _, said in ranks), ranks
    if steps := max(applied for applied, _ in ranks):
        pytest.fail(f"it applied {steps} steps first")


def stopping_on_the_last_rank():
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, points(400), max_steps=12, pin=(32, 1, "rest"))
    is_last_rank = os.environ["RANK"] == "2"
    train(job, model, lambda result: is_last_rank and result.step == 4 and job.stop())
    return job.progress.step


@fails("a resting rank runs none of its loop")
def test_a_resting_ranks_stop_ends_the_job(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 3)
    launcher.environment["POD_SIZE"] = 2
    if 12 in launcher.run(stopping_on_the_last_rank):
        pytest.fail("it ran its whole budget")


@fails("no PyTorch call shows it, and it changes nothing in the pods' average")
def test_a_clamp_through_numpy_bounds_every_pass_of_a_streaming_job():
    def clamp(weight, _):
        values = weight.detach().numpy()
        np.maximum(values, 0, out=values)

    if (least := falling(clamp)[0]) < 0:
        pytest.fail(f"a pass used a weight of {least:.2f}")


def dropping_under_accelerate(is_stock):
    from tests.pytorch.accelerate_scripts import make_accelerator

    options = None if is_stock else {"pin": (32, 4)}
    accelerator, model = make_accelerator(options, gradient_accumulation_steps=4), classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    prepared, optimizer, loader = accelerator.prepare(model, optimizer, points(32))
    for number, (inputs, labels) in enumerate(loader):
        with accelerator.accumulate(prepared):
            accelerator.backward(cross_entropy(prepared(inputs), labels))
            for parameter in model.parameters() if number == 5 else ():
                parameter.grad = None
            optimizer.step()
            optimizer.zero_grad()
    accelerator.end_training()
    return weights(model)


def dropping_under_lightning(is_stock):
    import lightning.pytorch as pl

    from cotune.lightning import Trainer
    from tests.pytorch.test_lightning_like_stock import QUIET, Module

    class Dropping(pl.Callback):
        def on_train_batch_start(self, trainer, module, batch, number):
            for parameter in module.parameters() if number == 6 else ():
                parameter.grad = None

    kind = pl.Trainer if is_stock else partial(Trainer, cotune={"pin": (32, 4)})
    trainer = kind(**QUIET, max_epochs=1, accumulate_grad_batches=4, callbacks=[Dropping()])
    trainer.fit(module := Module(), points(32))
    return weights(module)


@fails("the job has already taken that gradient, and left None")
@pytest.mark.parametrize("script", [dropping_under_accelerate, dropping_under_lightning])
def test_setting_gradients_to_none_between_passes_drops_them_or_is_refused(tmp_path, script):
    [stock] = Launcher(tmp_path, "ddp", 1).run(script, True)
    try:
        [ours] = Launcher(tmp_path, "cotune", 1).run(script, False)
    except RuntimeError as error:
        assert InputError.__name__ in str(error)
    else:
        if (apart := np.abs(ours - stock).max()) > 1e-5:
            pytest.fail(f"the weights ended {apart:.2g} from stock's")


TABLE_BYTES = 1 << 22


def hashed_in_steps():
    def counted(batch, original=hashes._hash):
        sizes.append(sum(map(len, batch)))
        return original(batch)

    model, sizes, totals = classifier(), [], []
    model.table = torch.nn.Parameter(torch.ones(TABLE_BYTES // 4), requires_grad=False)
    hashes._hash = counted
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(), max_steps=12, pin=(32, 1))
    train(job, model, lambda _: totals.append(sum(sizes)))
    return min(np.diff(totals))


@fails("a step's hashes are of all parameters")
def test_a_steady_step_does_not_read_a_whole_frozen_table(tmp_path):
    if (least := min(Launcher(tmp_path, "cotune").run(hashed_in_steps))) >= TABLE_BYTES:
        pytest.fail(f"each step hashed it {least / TABLE_BYTES:.1f} times")


def loss_after(setting, are_unlike):
    """Each pod holds half of the rows: every other one, or those of its own classes."""
    data = points(2000).dataset
    inputs, labels = data.tensors
    halves = (
        labels.argsort(stable=True).chunk(2) if are_unlike else torch.arange(2000).view(-1, 2).T
    )

    def loss_of(model, batch):
        return cross_entropy(model(batch[0]), batch[1], reduction="sum"), len(batch[1])

    def script(rank):
        model, loader = classifier(), DataLoader(Subset(data, halves[rank].tolist()), 16, True)
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
        options = {"sharded": True, "min_bits": 0.35, "average_weights": False}
        return Script(model, optimizer, loader, loss_of, **options)

    return cross_entropy(trained(emulated(script, setting), 80)(inputs), labels).item()


@fails("`min_bits` also vouches that pods have like data, and nothing checks that")
def test_pods_with_unlike_data_lose_no_more_by_streaming_than_pods_with_like_data():
    streamed = Setting(0.35, 1, landing="split")
    like, unlike = (loss_after(streamed, it) / loss_after(SUMMED, it) for it in (False, True))
    if unlike > like + 0.02:
        pytest.fail(f"they end at {unlike:.2f} of exact training's loss, and not {like:.2f}")


def error_beside_a_write(writes):
    """Gradients do not depend on the weights, so their sum shows what any pod has lost."""
    slopes = torch.randn(12, 2, 4096, generator=torch.Generator().manual_seed(0))
    model = torch.nn.ParameterList([torch.zeros(4096), torch.zeros(1)])
    optimizer, rank = torch.optim.SGD(model.parameters(), 1), int(os.environ["RANK"])
    options = {"epochs": 1, "sharded": True, "average_weights": False}
    job = Job(model, optimizer, [*slopes[:, rank]], pin=(0.35, 1, "split"), **options)
    for step in job.steps():
        for slope in step:
            step.backward(slope @ model[0] + model[1].sum(), count=1)
        if step.commit().step == 8 and writes:
            model[1].data.zero_()
    return (model[0] + slopes.mean(1).sum(0)).std().item(), job.progress.dropped_distances


@fails("one pod's weights are kept, and updates under way are dropped")
def test_a_write_to_one_weight_costs_a_streaming_job_no_update_of_the_others(tmp_path):
    runs = launch(tmp_path, *(partial(error_beside_a_write, it) for it in (False, True)))
    (undisturbed, _), (written, dropped) = (lead for lead, _ in runs)
    if dropped or written > 2 * undisturbed:
        pytest.fail(f"they ended {written:.2f} from the exact sum, and not {undisturbed:.2f}")
