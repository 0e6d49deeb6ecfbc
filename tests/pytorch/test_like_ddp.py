"""Any script, stopped and resumed at any step, gives at 32 bits what it gives under stock DDP.

COTUNE_TEST_SCRIPTS=0:300 runs that range of seeds in place of the usual one.
"""

import multiprocessing
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch.distributed as dist

from cotune.torch import Job
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.scripts import Script, train_on_stock_ddp

SEEDS = range(*map(int, os.environ.get("COTUNE_TEST_SCRIPTS", "0:20").split(":")))
AT_ONCE = 4


def train_on_cotune(script, stop_at, resume):
    options = ["epochs", "max_samples", "accumulation", "scheduler", "max_grad_norm", "scaler"]
    job = Job(
        script.model,
        script.optimizer,
        script.loader,
        **{name: getattr(script, name) for name in options},
        sharded=script.sharded,
        pin=(32, script.accumulation),
        state={"notes": script.notes},
        resume=resume,
    )
    for step in job.steps():
        for batch in step:
            loss, count = script.loss(script.model, batch)
            step.backward(loss, count=count)
        if step.commit().step + 1 == stop_at:
            job.stop()
        script.between_steps()
    return job


def job_names(seed):
    """One for each launch. The same name resumes from the cluster."""
    script = Script(seed, 0, 2)
    stages = range(len(script.stops) + 1)
    return [f"script-{seed}-{stage * script.resumes_from_export}" for stage in stages]


def train_in_stages(seed, folder, rank, workers):
    stops, resume = Script(seed, rank, workers).stops, None
    for name, stop_at in zip(job_names(seed), [*stops, None], strict=True):
        script = Script(seed, rank, workers)
        os.environ["COTUNE_TICKET"] = str(folder / name)
        os.environ["COTUNE_PORT"] = agreed_port()
        job = train_on_cotune(script, stop_at, resume)
        if script.resumes_from_export:
            job.export(resume := folder / f"export-{seed}")
        assert not multiprocessing.active_children(), "the job left its loader's processes"
        dist.barrier()
    return script.outcome(rank)


def differences(seeds, folder):
    dist.init_process_group("gloo")
    rank, workers, found = dist.get_rank(), dist.get_world_size(), []
    for seed in seeds:
        train_on_stock_ddp(script := Script(seed, rank, workers))
        del script.loader  # It ends its processes.
        try:
            ours = train_in_stages(seed, folder, rank, workers)
        except Exception as error:
            error.add_note(f"seed {seed}: {script.words}")
            raise
        unequal = [
            name
            for name, value in script.outcome(rank).items()
            if np.shape(value) != np.shape(ours[name])
            or not np.allclose(ours[name], value, rtol=1e-4, atol=1e-5)
        ]
        found += [f"seed {seed}, rank {rank}: {script.words}: {unequal}"] if unequal else []
    dist.barrier()
    return found


def test_random_scripts_equal_stock_ddp(issue_ticket, tmp_path):
    names = {seed: set(job_names(seed)) for seed in SEEDS}

    def launch(seeds):
        for name in set().union(*(names[seed] for seed in seeds)):
            issue_ticket(name, tmp_path / name)
        (folder := tmp_path / f"launch-{seeds[0]}").mkdir()
        first, second = Launcher(folder, "cotune").run(differences, seeds, tmp_path)
        return first + second

    with ThreadPoolExecutor(AT_ONCE) as pool:  # They mostly wait for the ledger.
        launches = pool.map(launch, [SEEDS[i : i + 5] for i in range(0, len(SEEDS), 5)])
        found = [line for lines in launches for line in lines]
    assert not found, "\n".join(found)
