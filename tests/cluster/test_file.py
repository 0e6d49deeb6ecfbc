import asyncio
import os
import random
import re
from pathlib import Path

import pytest

from cotune.cluster import create_cluster, find_cluster, issue_ticket
from cotune.cluster.files import write_private
from cotune.cluster.folder import check_file, new_secret
from cotune.cluster.model import S3Key
from cotune.core.errors import InputError
from cotune.core.jobs import CONTROL_PER_RANK, FleetSpec, LinkSpec
from cotune.storage.checkpoints import Store
from cotune.transport.certificates import context, issue

EXAMPLE = (Path(__file__).parents[2] / "deploy" / "cluster.toml").read_text()
STORES = re.compile(r"\[\[stores]]\n.*\n")
S3 = '[checkpoints.s3]\nendpoints = ["https://s3.example.org/"]\nbucket = "lab"\n'


def cluster_of(text, folder):
    (folder / "cluster.toml").write_text(text)
    check_file(folder / "cluster.toml")
    new_secret(folder)
    return find_cluster(folder)


def test_the_example_describes_a_fleet(tmp_path):
    cluster = cluster_of(EXAMPLE, tmp_path)
    links = (LinkSpec(0, 12.5e9), LinkSpec(1, 12.5e9, fleet_cap=7.5e9))
    assert cluster.fleet == FleetSpec(links, store_pod=0, control_rate=CONTROL_PER_RANK)
    ticket = cluster.ticket("lm")
    assert (ticket.host_pods["train-11"], ticket.dscp, ticket.ports) == (1, 8, (20000, 20999))
    assert cluster.host(cluster.node("Monitor-0")) == "gateway-0.example.org"


def test_a_generated_file_gives_back_its_fleet(tmp_path):
    links = (LinkSpec(0, 1.25e6, 0.1, 5e5, monitored=False), LinkSpec(1, 1.25e6))
    fleet = FleetSpec(
        links, 0.5, "fixed:2:4", 7, store_pod=1, ended_jobs_kept=20, control_rate=CONTROL_PER_RANK
    )
    assert create_cluster(tmp_path, fleet).fleet == fleet


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("min_share", "minshare", r"pods\[0].minshare: unknown key; did you mean 'min_share'"),
        ('"60 Gb/s"', "60", r"pods\[1].fleet_cap: 60 needs a unit"),
        ('"joint"', '"jiont"', "fleet.policy: .*jiont"),
        ('[[controllers]]\nhost = "ops-c.example.org"', "", r"needs 3 or 5 \[\[controllers]]"),
        ("ops-b", "ops-a", r"controllers\[1].port: controllers\[0] also uses"),
        ("ops-b.example.org", "ops-b:7400", r"controllers\[1].host: .*give no port"),
        ("ops-b.example.org", "0.0.0.0", "not 0.0.0.0"),
        ("ops-b.example.org", "localhost", "some nodes are on loopback"),
        ("train-10", "TRAIN-00", "train-00 is in more than one"),
        ('["train-00", "train-01"]', '"train-00"', "hosts: must be a list in square brackets"),
        ("pod = 0", "pod = 2", "pods are 0 to 1"),
        ("pod = 0", S3, "keep one"),
        (', interface = "bond0"', "", "either `interface` or `prometheus`"),
        ('etcd = "3.5"', 'etcd = "3.7"', "etcd: must be one of the series 3.4, 3.5, 3.6"),
        ("[20000, 20999]", "[20999, 20000]", "lowest, highest"),
    ],
)
def test_a_mistake_is_named(tmp_path, old, new, message):
    with pytest.raises(InputError, match=f"cluster.toml: .*{message}"):
        cluster_of(EXAMPLE.replace(old, new), tmp_path)


def test_clusters_that_have_not_started_get_different_ports(tmp_path, monkeypatch):
    monkeypatch.setattr(random.SystemRandom, "sample", lambda _, ports, count: ports)
    first, second = (create_cluster(tmp_path / name) for name in "ab")
    assert set(first.controllers).isdisjoint(second.controllers)


def test_a_private_file_never_replaces_a_link_or_a_pipe(tmp_path):
    (link := tmp_path / "link").symlink_to(target := tmp_path / "target")
    write_private(link, b"ticket")
    assert link.is_symlink() and target.read_bytes() == b"ticket"
    os.mkfifo(pipe := tmp_path / "pipe")
    with pytest.raises(OSError, match="not a regular file"):
        write_private(pipe, b"ticket")


def test_a_secret_is_never_replaced(tmp_path):
    cluster_of(EXAMPLE, tmp_path)
    with pytest.raises(InputError, match="already has a secret"):
        new_secret(tmp_path)


def test_with_another_s3_service_a_ticket_never_holds_the_operators_key(tmp_path, monkeypatch):
    # The service does not exist, so the key must not be tried.
    monkeypatch.setattr(Store, "check", lambda _: asyncio.sleep(0))
    cluster = cluster_of(STORES.sub("", EXAMPLE) + S3, tmp_path)
    (tmp_path / "s3-key").write_text("operator\nsecret\n")
    prefix = cluster.store_access("lm").prefix
    with pytest.raises(InputError, match=f"only the prefix {prefix}"):
        asyncio.run(issue_ticket(cluster, "lm"))
    access = asyncio.run(issue_ticket(cluster, "lm", S3Key("lm", "own"))).store
    assert (access.endpoints, access.key_id) == (("https://s3.example.org",), "lm")
    assert access.prefix == prefix != cluster.store_access("mlp").prefix


@pytest.mark.parametrize("job", ["", " lm", "a\nb", "x" * 101])
def test_a_bad_job_name_is_refused(tmp_path, job):
    with pytest.raises(InputError, match="a job's name is"):
        asyncio.run(issue_ticket(cluster_of(EXAMPLE, tmp_path), job))


@pytest.mark.parametrize("part", ["authority", "certificate", "private_key"])
@pytest.mark.parametrize("space", ["\N{NO-BREAK SPACE}", "_"])
def test_damaged_credentials_are_named(part, space):
    sound = issue(b"secret", "job:job")
    with pytest.raises(InputError, match="credentials are damaged"):
        context(sound._replace(**{part: getattr(sound, part).replace(" ", space)}), False)
