"""The forty-job fleet in small: real jobs with a warm-up and no twins share a slow link."""

import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader

from cotune.history.events import StepMeasured
from cotune.history.files import read_history
from cotune.torch import Job, Resumable, Session
from tests.pytorch.launching import Launcher
from tests.pytorch.test_default import slow_link  # noqa: F401

CLASSES, WIDTH = 1000, 64
TARGETS = {"few classes": 0.3, "rare classes": 1.5, "session": 0.3}
# A job that sums would take an hour. A `Session` takes its first steps as written.
MOST_STEPS, MOST_SUMMED = 3000, 20
# With its votes and headers. What `tolerance=0.02` allows would take 0.43.
MOST_BITS = 0.3


def train(kind):
    torch.manual_seed(0)
    chances = torch.arange(1.0, CLASSES + 1) ** -1 if kind == "rare classes" else torch.ones(30)
    labels = torch.multinomial(chances, 20_000, replacement=True)
    inputs = torch.randn(CLASSES, WIDTH)[labels] + torch.randn(len(labels), WIDTH)
    model = nn.Linear(WIDTH, CLASSES)
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    scheduler = LambdaLR(optimizer, lambda step: min((step + 1) / 20, 1))
    loader = DataLoader(range(500, len(labels)), 64, shuffle=True)
    target = {"held_out_target": TARGETS[kind], "steady_rate": True}
    if kind == "session":
        job = Session(model, optimizer, Resumable(loader), shared={"rate": scheduler}, **target)
    else:
        job = Job(model, optimizer, loader, scheduler=scheduler, **target)
    summed = 0
    for step in job.steps():
        if kind == "session":
            for rows in step:
                (loss := cross_entropy(model(inputs[rows]), labels[rows])).backward()
                step.record(loss)
            with step.update():
                optimizer.step()
            scheduler.step()
        else:
            for rows in step:
                step.backward(cross_entropy(model(inputs[rows]), labels[rows]) * 64, count=64)
            step.commit()
        if job.rank == 0 and job.progress.step % 10 == 0:
            with torch.no_grad():
                job.report(cross_entropy(model(inputs[:500]), labels[:500]))
        summed += not step.setting.streams
        if job.progress.step >= MOST_STEPS or summed >= MOST_SUMMED:
            job.stop()
    return job.outcome


def test_jobs_with_a_warm_up_stream_few_bits_to_their_targets(slow_link, tmp_path):  # noqa: F811
    workers = {}
    try:
        for number, kind in enumerate(TARGETS):
            (folder := tmp_path / str(number)).mkdir()
            launcher = Launcher(folder, "cotune")
            launcher.environment["COTUNE_TICKET"] = folder / "job.ticket"
            terms = "--default", "mirror=False"  # With twins it would need no bits at all.
            slow_link("ticket", f"job-{number}", "--out", folder / "job.ticket", *terms)
            workers |= {(kind, rank): launcher.start(rank, train, kind) for rank in (0, 1)}
        outcomes = {name: worker.result() for name, worker in workers.items()}
    finally:
        for worker in workers.values():
            worker.kill()
    assert outcomes == dict.fromkeys(workers, "reached")
    for number in range(len(TARGETS)):
        events = read_history(tmp_path / str(number) / "history")
        steps = [each.measurement for each in events if isinstance(each, StepMeasured)]
        sent = sorted(transfer.sent_bytes for step in steps for transfer in step.transfers)
        assert 0 < 8 * sent[len(sent) // 2] / (CLASSES * WIDTH) < MOST_BITS
