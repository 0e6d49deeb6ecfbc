"""Checks cotune's promises from outside, while nodes and workers fail at random. Run it as root.

    python -m benchmarks.audit run FOLDER      ten hosts in namespaces on this machine, then judge
    python -m benchmarks.audit judge FOLDER    a record that is already there

It exits with 0 if every promise held, and with 1 if one was broken. With 2 there is no verdict: the
audit itself failed, or saw too little to show that each check can fail. It needs `ip` and `nft`.

On ten machines with agreeing clocks, run `host` on each with the same arguments but its number,
gather their folders into one, and judge that. Hosts 0 to 2 are controllers, 3 to 5 stores, 6 to 8
pods, and 9 the operator's. A host that loses power may be started again with the same command.
To skew or step a host's clock, first put its `time.time() - time.monotonic()` in $AUDIT_BOOTED.
"""

import argparse
import asyncio
import os
import secrets
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

from benchmarks.audit.plan import HOSTS, NO_VERDICT, OPERATOR, PODS, STORES, Plan

SELF = [sys.executable, "-m", "benchmarks.audit"]
START_UP_S = 50


def run(options) -> int:
    """All of it lives in private namespaces, which take every process with them when they end."""
    from cotune.cluster.programs import ensure_programs

    if missing := [name for name in ("ip", "nft", "nsenter") if not shutil.which(name)]:
        raise FileNotFoundError(f"install {' and '.join(missing)} first")
    asyncio.run(ensure_programs())  # The hosts have no way out, and would refuse to fetch it.
    options.folder.mkdir(parents=True)
    private = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    subprocess.run([*private, *SELF, "hosts", *sys.argv[2:]], check=True)
    for disk in options.folder.glob("cluster-*/**/disk"):
        shutil.rmtree(disk)
    return judge(options)


def hosts(options) -> int:
    addresses = [f"192.0.2.{1 + number}" for number in range(HOSTS)]
    shared = [f"--seed={options.seed}", f"--seconds={options.seconds}"]
    shared += [f"--start={time.time() + START_UP_S}", f"--addresses={','.join(addresses)}"]
    environment = os.environ | {"AUDIT_SECRET": secrets.token_hex(32)}
    script = "link add hub type bridge\nlink set hub up\n"
    subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
    processes = []
    for number, address in enumerate(addresses):
        wire = (
            f"ip link add eth0 type veth peer name port{number} netns 1 && "
            f"nsenter -t 1 -n ip link set port{number} master hub up && ip link set lo up && "
            f'ip address add {address}/24 dev eth0 && ip link set eth0 up && exec "$@"'
        )
        data = options.folder / f"cluster-{number}"
        data.mkdir(mode=0o700)
        if number in STORES:  # A disk of its own, which can fill up.
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", data], check=True
            )
        own = [options.folder, f"--number={number}", f"--data={data}"]
        command = ["unshare", "--net", "sh", "-c", wire, "sh", *SELF, "host", *own, *shared]
        processes.append(subprocess.Popen(command, env=environment))
    return max(processes[number].wait() for number in (*PODS, OPERATOR))


def host(options) -> int:
    from benchmarks.audit.desk import Desk
    from benchmarks.audit.host import NodeHost, PodHost

    plan = Plan(options.addresses.split(","), options.seed, options.start, options.seconds)
    options.data.mkdir(parents=True, exist_ok=True, mode=0o700)
    (options.data / "cluster.toml").write_text(plan.cluster_file())
    (options.data / "secret").write_text(os.environ["AUDIT_SECRET"])
    (options.data / "secret").chmod(0o600)
    kind = Desk if options.number == OPERATOR else PodHost if options.number in PODS else NodeHost
    kind(plan, options.number, options.data.resolve(), options.folder.resolve()).run()
    return 0


def judge(options) -> int:
    from benchmarks.audit.report import report

    return report(options.folder, options.json)


def main() -> int:
    verbs = {verb.__name__: verb for verb in (run, hosts, host, judge)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("verb", choices=verbs, metavar="run|judge|host")
    parser.add_argument("folder", type=Path, help="for the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300, help="how long the jobs train")
    parser.add_argument("--json", action="store_true")
    one = parser.add_argument_group("host", "It also needs 64 hex digits in $AUDIT_SECRET.")
    one.add_argument("--number", type=int)
    one.add_argument("--addresses", help="of all ten hosts, in IPv4, with commas between")
    one.add_argument("--start", type=float, help="the Unix time at which the jobs start")
    one.add_argument("--data", type=Path, help="for the cluster's folder")
    options = parser.parse_args()
    try:
        return verbs[options.verb](options)
    except Exception:
        traceback.print_exc()
        return NO_VERDICT


if __name__ == "__main__":
    sys.exit(main())
