"""Runs a scenario's model jobs on stock DDP, over the links and tenants that `cotune run` builds.

`python benchmarks/ddp_fleet.py SCENARIO` prints each job's outcome, as one JSON object.
"""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from cotune.lab.scenario.loading import load
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant

PEER = Path(__file__).with_name("ddp_peer.py")
RENDEZVOUS_PORT = 7000


def play(background, tenant):
    origin = time.monotonic()
    for at, share in background.changes():
        time.sleep(max(0.0, origin + at - time.monotonic()))
        tenant.set_load(share)


def launch(job, hosts, seed):
    options = [f"--{key.replace('_', '-')}={value}" for key, value in job.options.items()]
    ranks = []
    for rank in range(job.workers):
        host = hosts[job.pod_of(rank)]
        environment = os.environ | {
            "RANK": str(rank),
            "WORLD_SIZE": str(job.workers),
            "MASTER_ADDR": hosts[job.pod_of(0)].address,
            "MASTER_PORT": str(RENDEZVOUS_PORT),
            "GLOO_SOCKET_IFNAME": host.device,
            "OMP_NUM_THREADS": "1",
            # There is no name service here, which c10d would warn of at every connection.
            "TORCH_CPP_LOG_LEVEL": "ERROR",
        }
        command = host.command(sys.executable, str(PEER), job.model, f"--seed={seed}", *options)
        ranks.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE))
    return ranks


def main():
    scenario = load(Path(sys.argv[1]))
    sandbox.enter()
    links = scenario.network
    network = Network(links.pods, LinkShape(links.spine, links.buffer, links.protect_tenants))
    hosts = {job.name: {pod: network.add_host(pod) for pod in job.pods} for job in scenario.jobs}
    tenants = [Tenant(network, b.transport, b.pods, b.flows) for b in scenario.backgrounds]
    for played in zip(scenario.backgrounds, tenants, strict=True):
        threading.Thread(target=play, args=played, daemon=True).start()
    launched = time.time()
    ranks = {job.name: launch(job, hosts[job.name], scenario.seed) for job in scenario.jobs}
    outcomes = {}
    for name, processes in ranks.items():
        printed = processes[0].communicate()[0]
        if any(process.wait() for process in processes):
            sys.exit(f"a DDP rank of {name} failed")
        outcome = json.loads(printed)
        outcomes[name] = outcome | {
            "time_to_loss_s": outcome["began"] + outcome["seconds"] - launched,
            "spine_bytes": max(host.spine_bytes() for host in hosts[name].values()),
        }
    print(json.dumps(outcomes))


if __name__ == "__main__":
    main()
