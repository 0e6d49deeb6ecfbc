"""Seeded loss curves of live workers at pinned settings. A refactor must not change a bit of them.

    python benchmarks/curves.py --against ../old    # another checkout, after its scripts/setup
    python benchmarks/curves.py --quick > tests/pytorch/curves.json

Bits differ between processors, so only the first form compares the weights' hashes. It exits with 1
if any differ. The stored curves are tested to within rounding.
"""

import argparse
import hashlib
import json
import multiprocessing
import os
import secrets
import subprocess
import sys
import tempfile
from base64 import b64encode
from itertools import product
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"
# The same kernels on every x86 processor, as a coarse rung magnifies a last bit to 5e-4.
os.environ.update(ATEN_CPU_CAPABILITY="avx2", ONEDNN_MAX_CPU_ISA="AVX2", MKL_CBWR="COMPATIBLE")
sys.path.append(str(Path(__file__).parents[1]))

import torch
import torch._dynamo  # Or each worker imports it for its optimizer.
from torch.utils.data import DataLoader

from cotune.lab.workloads.catalogue import find
from cotune.torch import Job
from rigs.ports import free_port

STEPS, SEED = 12, 1
SUMS = ((32, 1), (32, 2), (16, 1), (8, 1), (4, 1), (2, 1), (1, 2), (0.25, 1))
STREAMS = ((0.5, 1, "on-time"), (0.35, 2, "split"), (1, 1, "late"))
FEW = ((32, 1), (4, 1), (0.25, 1), (0.35, 1, "split"))
# Each is a model, its pods and the workers in each, and a pin.
QUICK = list(product(["tiny-lm"], [(2, 1)], FEW))
CASES = [
    *product(["tiny-lm"], [(2, 1), (2, 2), (3, 1)], SUMS + STREAMS),
    *product(["resnet", "clicks"], [(2, 2)], FEW),
    *product(["tiny-lm"], [(1, 3)], SUMS[:3]),
]


def _work(name, pin, environment, report):
    os.environ.update({key: str(value) for key, value in environment.items()})
    workload, losses = find(name), []
    model = workload.seeded_model(SEED)
    optimizer, scheduler = workload.scheduled_optimizer(model)
    size = workload.batch_size // environment["WORLD_SIZE"]
    loader = DataLoader(range(workload.samples), size, shuffle=True, collate_fn=workload.batch)
    options = {"scheduler": scheduler, "max_grad_norm": workload.max_grad_norm, "seed": SEED}
    job = Job(model, optimizer, loader, max_steps=STEPS * pin[1], pin=pin, **options)
    for step in job.steps():
        for batch in step:
            loss, count = workload.loss(model, batch)
            step.backward(loss, count=count)
        losses.append(step.commit().loss)
    held = b"".join(each.numpy().tobytes() for each in model.state_dict().values())
    report.write_text(json.dumps({"losses": losses, "weights": hashlib.sha256(held).hexdigest()}))


def curve(name, layout, pin):
    (pods, each), fork = layout, multiprocessing.get_context("fork")
    find(name).held_out()  # Loads the data once for all workers.
    with tempfile.TemporaryDirectory() as folder:
        # With no controller, nothing can change the pin.
        ticket = {"job": "curve", "key": b64encode(secrets.token_bytes(32)).decode()}
        (path := Path(folder, "ticket")).write_text(json.dumps(ticket))
        shared = {"WORLD_SIZE": pods * each, "MASTER_ADDR": "127.0.0.1"}
        shared |= {"COTUNE_TICKET": path, "COTUNE_PORT": free_port(), "COTUNE_STASH": folder}
        reports, workers = [Path(folder, str(rank)) for rank in range(pods * each)], []
        for rank, report in enumerate(reports):
            own = shared | {"RANK": rank, "COTUNE_POD": rank // each}
            workers.append(fork.Process(target=_work, args=(name, pin, own, report), daemon=True))
            workers[-1].start()
        for worker in workers:
            worker.join()
            if worker.exitcode:
                sys.exit(f"a worker of {name} failed at {pin}")
        (text,) = {report.read_text() for report in reports}
    return json.loads(text)


def curves(cases):
    return {
        f"{name} {layout[0]}x{layout[1]} {':'.join(map(str, pin))}": curve(name, layout, pin)
        for name, layout, pin in cases
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--quick", action="store_true", help="four curves, on two workers")
    parser.add_argument("--against", type=Path, help="a checkout, or this script's saved output")
    options = parser.parse_args()
    torch.set_num_threads(1)
    found = curves(QUICK if options.quick else CASES)
    if not options.against:
        print(json.dumps(found, indent=1))
        return
    if options.against.is_file():
        theirs = json.loads(options.against.read_text())
    elif (source := options.against / "src").is_dir():
        command = [sys.executable, __file__, *["--quick"] * options.quick]
        environment = os.environ | {"PYTHONPATH": str(source)}
        theirs = json.loads(subprocess.check_output(command, env=environment))
    else:
        sys.exit(f"{options.against} is neither a checkout nor a file")
    changed = [name for name in found if found[name] != theirs.get(name)]
    print(f"{len(found) - len(changed)} of {len(found)} curves are equal to the bit")
    sys.exit("changed: " + ", ".join(changed) if changed else 0)


if __name__ == "__main__":
    main()
