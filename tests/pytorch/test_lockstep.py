"""A sharded pod's own thread must not be in native code as the interpreter ends."""

import subprocess
import sys

LATE_PEER = """
import sys, time
import torch.distributed as dist
from cotune.torch.hybrid import lockstep

class SlowEnd:
    def __del__(self, sleep=time.sleep):
        sleep(2)

lockstep._CLOSING_S = 0.1
dist.init_process_group("gloo", f"file://{sys.argv[1]}", rank=int(sys.argv[2]), world_size=2)
each = lockstep.Lockstep(dist.new_group(), print)
if dist.get_rank():
    time.sleep(1.5)
else:
    slow = SlowEnd()
each.close()
"""


def test_a_worker_exits_cleanly_though_its_peer_closes_late(tmp_path):
    command = sys.executable, "-c", LATE_PEER, tmp_path / "store"
    workers = [subprocess.Popen([*command, rank]) for rank in "01"]
    assert [worker.wait(120) for worker in workers] == [0, 0]
