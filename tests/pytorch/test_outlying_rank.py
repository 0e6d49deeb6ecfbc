"""One rank's finite garbage stops the job by that rank's name, and gets into no checkpoint."""

import os
import signal
import time

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.functional import cross_entropy

from cotune.core.errors import CotuneError
from cotune.torch import Job
from tests.pytorch import toys
from tests.pytorch.hosting import as_torchrun, on_cluster
from tests.pytorch.launching import Launcher
from tests.released.commands import cotune_here

SOUND_STEPS = 30
NAMED = "the gradient of rank 1 is"


class Faulty(nn.Linear):
    """On rank 1 its loss stays right, and its backward pass goes wrong for `bad_steps`."""

    def __init__(self, bad_steps=1000, sound_steps=SOUND_STEPS):
        torch.manual_seed(0)
        super().__init__(8, 3)
        self.passes, self.bad = 0, range(sound_steps, sound_steps + bad_steps)

    def forward(self, inputs):
        logits = super().forward(inputs)
        if os.environ["RANK"] == "1" and self.passes in self.bad:
            logits.register_hook(lambda gradient: 1e4 * torch.randn_like(gradient))
        self.passes += 1
        return logits


def train(model, after_step=lambda result: None, **options):
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    job = Job(model, optimizer, toys.points(2000), **{"max_steps": 100, **options})
    return toys.train(job, model, after_step)


def own_loop(options):
    with pytest.raises(CotuneError, match=NAMED):
        train(model := Faulty(), **options)
    assert model.passes < SOUND_STEPS + 20


@pytest.mark.parametrize("pin", [(32, 1), (4, 1, "split")], ids=str)
@pytest.mark.parametrize("workers", [2, 4])
def test_every_rank_ends_with_its_name(workers, pin, tmp_path):
    launcher = Launcher(tmp_path, "cotune", workers)
    launcher._pods = 2
    launcher.run(own_loop, {"pin": pin})


def mirrored(faulty_ranks, bad_steps):
    """Returns the applied steps, or the error."""
    torch.manual_seed(0)
    optimizer = torch.optim.AdamW((model := nn.Linear(8, 3)).parameters(), 0.01)
    options = {"max_steps": SOUND_STEPS + 3, "pin": (32, 1, "mirror")}
    job, applied = Job(model, optimizer, toys.points(2000), **options), 0
    try:
        for step in job.steps():
            for inputs, labels in step:
                is_bad = job.rank in faulty_ranks and 0 <= applied - SOUND_STEPS < bad_steps
                loss = cross_entropy(model(inputs), labels, reduction="sum")
                step.backward(loss * (1e4 if is_bad else 1), count=len(labels))
            applied += step.commit().applied
    except CotuneError as error:
        return str(error)
    return applied


def test_a_mirroring_leads_replicas_do_not_vouch_for_it(tmp_path):
    errors = Launcher(tmp_path, "cotune").run(mirrored, [0], 3)
    assert all("the gradient of rank 0 is" in str(it) for it in errors), errors


def test_but_a_leap_of_all_ranks_ends_no_mirrored_job(tmp_path):
    assert Launcher(tmp_path, "cotune").run(mirrored, [0, 1], 3) == [SOUND_STEPS + 3] * 2


def applied_steps(bad_steps, options):
    scaler = torch.amp.GradScaler("cpu", 1.0, growth_factor=1024, growth_interval=30)
    return sum(result.applied for result in train(Faulty(bad_steps), scaler=scaler, **options))


@pytest.mark.parametrize(("bad_steps", "options"), [(5, {}), (1000, {"outlier_factor": 1e9})])
def test_a_spike_or_a_leap_that_the_owner_allows_trains_on(bad_steps, options, tmp_path):
    assert Launcher(tmp_path, "cotune").run(applied_steps, bad_steps, options) == [100, 100]


WAYS_OUT = "verdict", "end", "exception", "signal"


def leave(*_):
    raise CotuneError("the script leaves")


def resumed_steps(folder):
    dist.init_process_group("gloo")
    signal.signal(signal.SIGTERM, leave)
    steps = {}
    for way in WAYS_OUT:

        def after_step(result, way=way):
            time.sleep(0.05)
            if result.step == SOUND_STEPS + 2 and way in ("exception", "signal"):
                leave() if way == "exception" else signal.raise_signal(signal.SIGTERM)

        options = {"checkpoint_every": 0.1, "max_steps": SOUND_STEPS + 3 if way == "end" else 100}
        with on_cluster(folder, f"outlier-{way}"), pytest.raises(CotuneError):
            train(Faulty(), after_step, **options)
        with on_cluster(folder, f"outlier-{way}"), pytest.raises(CotuneError, match=NAMED):
            first = lambda result, way=way: steps.setdefault(way, result.step - 1)  # noqa: E731
            train(Faulty(sound_steps=0), first, checkpoint_every=0.01)
    return steps


def test_no_way_out_saves_a_suspect_step_and_a_relaunch_stops_again(on_two_workers, cluster_folder):
    steps, _ = on_two_workers("outlier-", WAYS_OUT, resumed_steps)
    assert all(0 < steps[way] <= SOUND_STEPS for way in WAYS_OUT), steps
    for command in ["status"], ["explain", "outlier-verdict"]:
        assert NAMED in " ".join(cotune_here(*command, "--cluster", cluster_folder).split())


def under_transformers(folder):
    from transformers import TrainingArguments

    from cotune.transformers import Trainer

    class Model(Faulty):
        def forward(self, inputs, labels):
            return {"loss": cross_entropy(super().forward(inputs), labels)}

    options = {"use_cpu": True, "save_strategy": "no", "disable_tqdm": True, "report_to": []}
    arguments = TrainingArguments(folder, max_steps=100, ddp_backend="gloo", **options)
    rows = [{"inputs": inputs, "labels": label} for inputs, label in toys.points(2000).dataset]
    with pytest.raises(CotuneError, match=NAMED):
        Trainer(Model(), arguments, train_dataset=rows).train()


def under_lightning(folder):
    from lightning.pytorch import LightningModule

    from cotune.lightning import Trainer

    class Module(LightningModule):
        def training_step(self, batch, _):
            return cross_entropy(self.layer(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    (module := Module()).layer = Faulty()
    quiet = dict.fromkeys(["logger", "enable_checkpointing", "enable_progress_bar"], False)
    trainer = Trainer(accelerator="cpu", devices=2, strategy="ddp", max_steps=100, **quiet)
    with pytest.raises(CotuneError, match=NAMED):
        trainer.fit(module, toys.points(2000))


@pytest.mark.parametrize("work", [under_transformers, under_lightning])
def test_a_trainer_stops_too(work, tmp_path):
    pytest.importorskip(work.__name__.removeprefix("under_"))
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["LOCAL_WORLD_SIZE"] = 2
    launcher.run(as_torchrun, work, tmp_path)
