"""Runs a scenario's jobs as outside peers, on the links and tenants of `cotune run`."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from cotune.lab.scenario.loading import load
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant

RENDEZVOUS_PORT = 7000


def play(background, tenant):
    origin = time.monotonic()
    for at, share in background.changes():
        time.sleep(max(0.0, origin + at - time.monotonic()))
        tenant.set_load(share)


def launch(job, hosts):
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
        command = host.command(sys.executable, "-m", "races.rank", job.options["told"])
        ranks.append(subprocess.Popen(command, env=environment, stdin=subprocess.PIPE))
    return ranks


def finish(ranks):
    """Rank 0's exit code. The others are ended with it, so that they leave the spine."""
    code = ranks[0].wait()
    for rank in ranks[1:]:
        rank.kill()
    return code


def main():
    scenario = load(Path(sys.argv[1]))
    sandbox.enter()
    links = scenario.network
    shape = LinkShape(links.spine, links.buffer, links.protect_tenants, links.round_trip)
    network = Network(links.pods, shape)
    hosts = [{pod: network.add_host(pod) for pod in job.pods} for job in scenario.jobs]
    tenants = [Tenant(network, b.transport, b.pods, b.flows) for b in scenario.backgrounds]
    for played in zip(scenario.backgrounds, tenants, strict=True):
        threading.Thread(target=play, args=played, daemon=True).start()
    with ThreadPoolExecutor(len(hosts)) as pool:
        jobs = list(map(launch, scenario.jobs, hosts))
        for code in as_completed(pool.submit(finish, ranks) for ranks in jobs):
            if code.result():
                # The sandbox ends the other jobs.
                os._exit(1)


if __name__ == "__main__":
    main()
