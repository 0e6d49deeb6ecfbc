import subprocess
import sys

SCRIPT = """
import multiprocessing, torch
from cotune.collective import cores
from cotune.torch.tensors.flat import copy_tensors

def load():
    tensors = [torch.empty(1 << 21) for _ in range(16)]
    with cores.borrowed():
        copy_tensors(tensors[:8], tensors[8:])

torch.set_num_threads(1)
torch.zeros(10**6).add_(1)
for _ in range(150):
    (child := multiprocessing.get_context("fork").Process(target=load)).start()
    child.join()
    assert child.exitcode == 0
"""


def test_a_forked_worker_loads_a_state_on_several_threads():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=120)
