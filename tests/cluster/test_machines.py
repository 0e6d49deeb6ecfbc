"""What differs from one machine to the next: its programs, its names, and how it saves files."""

import asyncio
import contextlib
import re
import socket
import tomllib
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from cotune.cli import operate
from cotune.cluster import admin, create_cluster, ledger_supervisor, programs
from cotune.cluster.calls import GetReport, NodeReport, Unreachable
from cotune.cluster.children import running
from cotune.cluster.model import read_s3_key
from cotune.cluster.programs import ensure_programs, etcd_programs
from cotune.cluster.store import s3_port
from cotune.core.errors import CotuneError, InputError
from cotune.core.overrides import Overrides
from cotune.core.tickets import Address, Ticket, read_ticket
from cotune.storage import rejoin

DEPLOY = Path(__file__).parents[2] / "deploy"


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Leaves on PATH only programs that print these releases."""
    (folder := tmp_path / "bin").mkdir()
    monkeypatch.setenv("PATH", str(folder))

    def install(server, tools=None):
        for name in ("etcd", "etcdctl", "etcdutl"):
            release = server if name == "etcd" else tools or server
            (folder / name).write_text(f"#!/bin/sh\necho '{name} Version: {release}'\n")
            (folder / name).chmod(0o755)
        return folder

    return install


@pytest.mark.parametrize(
    ("server", "tools", "taken"),
    [
        ("3.4.23", None, True),
        ("3.4.21", None, False),
        ("3.4.23", "3.3.25", False),
        ("3.5.16", None, False),
        ("3.7.1", None, False),
        ("broken", None, False),
    ],
)
def test_only_a_sound_etcd_of_the_clusters_series_comes_from_path(install, server, tools, taken):
    folder = install(server, tools)
    assert [Path(each).parent == folder for each in etcd_programs("3.4")] == [taken] * 2


@pytest.mark.parametrize("release", ["3.4.23", "3.5.5"])
def test_a_series_that_cannot_be_fetched_is_asked_for_by_name(install, release):
    install(release)
    with pytest.raises(CotuneError, match=f"3.5.6 or a later 3.5 .*etcd is {release}"):
        asyncio.run(ensure_programs("3.5"))


@pytest.mark.parametrize(("release", "series"), [("3.5.16", "3.5"), ("3.7.1", "3.4")])
def test_a_generated_cluster_takes_its_machines_series(install, tmp_path, release, series):
    install(release)
    assert create_cluster(tmp_path / "cluster").file.etcd == series


def test_an_etcd_that_is_passed_over_is_named_with_the_line_that_takes_it(
    install, capsys, monkeypatch, tmp_path
):
    monkeypatch.setattr(programs, "_marker", lambda: tmp_path)
    install("3.5.16")
    asyncio.run(ensure_programs("3.4"))
    said = capsys.readouterr().err
    assert "etcd is 3.5.16" in said and 'etcd = "3.5"' in said
    asyncio.run(ensure_programs(tomllib.loads((DEPLOY / "cluster.toml").read_text())["etcd"]))
    assert not capsys.readouterr().err


@pytest.mark.parametrize("host", ["127.0.0.1", "192.0.2.1"])
def test_the_old_etcd_is_fetched_only_for_loopback(install, capsys, monkeypatch, tmp_path, host):
    monkeypatch.setattr(programs, "_prefix", lambda: tmp_path / "cache")
    monkeypatch.setattr(programs, "install", fetch := AsyncMock())
    replicas = [Address("localhost", 1), Address(host, 1)]
    if host != "127.0.0.1":
        with pytest.raises(CotuneError, match=f"security fixes for use at {host}"):
            asyncio.run(ensure_programs("3.4", replicas))
        assert not fetch.called
        asyncio.run(ensure_programs("3.4"))  # As an earlier release has done.
    asyncio.run(ensure_programs("3.4", replicas))
    assert fetch.call_count == 1
    assert ("lacks security fixes" in capsys.readouterr().err) == (host != "127.0.0.1")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/the-fetched-etcd-is-old.md"
)
def test_nor_does_a_copy_that_was_fetched_for_loopback_serve_at_another_address(
    install, monkeypatch, tmp_path
):
    monkeypatch.setattr(programs, "_prefix", lambda: tmp_path / "cache")
    monkeypatch.setattr(programs, "install", AsyncMock())
    asyncio.run(ensure_programs("3.4", [Address("127.0.0.1", 1)]))
    with pytest.raises(CotuneError, match="security fixes"):
        asyncio.run(ensure_programs("3.4", [Address("192.0.2.1", 1)]))


@pytest.mark.parametrize(
    ("machine", "on_path", "starts"),
    [("another", "3.4.16", False), ("another", "3.4.23", True), ("", "3.4.16", True)],
)
def test_nor_does_a_copy_that_was_fetched_for_loopback_serve_other_machines(
    install, monkeypatch, tmp_path, machine, on_path, starts
):
    install(on_path)
    cluster = create_cluster(tmp_path / "cluster")

    async def await_turn():
        supervisor = ledger_supervisor.LedgerSupervisor(cluster, 0)
        own = await supervisor.answer(GetReport())
        assert own.machine
        reports = AsyncMock(return_value=[own, own, replace(own, machine=machine)])
        monkeypatch.setattr(ledger_supervisor, "gather_reports", reports)
        monkeypatch.setattr(rejoin, "decide", lambda *_: rejoin.Join(1, 1))
        return await supervisor._await_turn()

    refusal = pytest.raises(CotuneError, match="security fixes for use between machines")
    with contextlib.nullcontext() if starts else refusal:
        assert asyncio.run(await_turn()) == rejoin.Join(1, 1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="conda-forge has no etcd later than 3.4.16"
)
def test_the_fetched_etcd_is_one_that_would_be_taken_from_path():
    series, _, patch = programs._PACKAGES[0].removeprefix("etcd=").rpartition(".")
    assert int(patch) >= programs.LOWEST_ETCD[series]


def test_a_crash_is_told_by_its_cause_and_not_by_its_stack(tmp_path):
    async def crash():
        script = "echo starting; echo 'panic: no such member'; seq 100; exit 2"
        async with running("etcd", ["/bin/sh", "-c", script], tmp_path / "log", {}) as child:
            return await child.ended()

    assert str(asyncio.run(crash())) == "etcd ended with status 2: panic: no such member"


@pytest.mark.parametrize(
    ("named", "listens"), [("127.0.1.1", "0.0.0.0"), ("192.0.2.2", "192.0.2.2")]
)
def test_a_store_whose_name_means_loopback_takes_shards_on_every_address(
    monkeypatch, named, listens
):
    async def run():
        async with s3_port.S3Port(Mock(), Mock(), 0).opened(Address("a", 1)):
            assert site.call_args.args[1:] == (listens, 1)

    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: [(socket.AF_INET, (named, 0))])
    monkeypatch.setattr(s3_port.web, "TCPSite", site := Mock(return_value=AsyncMock()))
    monkeypatch.setattr(s3_port, "context", Mock())
    monkeypatch.setattr(s3_port, "issue", Mock())
    asyncio.run(run())


def test_no_terms_are_given_while_a_replica_would_drop_them(monkeypatch, tmp_path):
    cluster = create_cluster(tmp_path / "cluster")
    reports = [NodeReport(state="serving", machine="a"), Unreachable("is down")]
    old = NodeReport(state="serving")
    monkeypatch.setattr(admin, "gather_reports", AsyncMock(return_value=[*reports, old]))
    with pytest.raises(InputError, match="upgrade controller:2 first"):
        operate.terms("job", ["tolerance=0"], folder=tmp_path / "cluster")
    for given in {"defaults": Overrides(tolerance=0)}, {"owner": "vision"}:
        with pytest.raises(InputError, match="upgrade controller:2 first"):
            asyncio.run(admin.issue_ticket(cluster, "job", **given))


def test_nor_while_a_replica_that_has_never_run_this_release_is_down(monkeypatch, tmp_path):
    reports = [NodeReport(state="serving", machine="a")] * 2 + [Unreachable("is down")]
    monkeypatch.setattr(admin, "gather_reports", AsyncMock(return_value=reports))
    with pytest.raises(InputError, match="controller:2"):
        asyncio.run(admin.require_terms_kept(create_cluster(tmp_path / "cluster")))


def test_a_ticket_of_the_first_release_says_to_issue_it_again(tmp_path):
    store = {"endpoints": [], "bucket": "b", "region": "r", "key_id": "i", "secret": "s"}
    old = {"format": 1, "job": "my lm", "key": "a2V5", "store": store}
    (tmp_path / "ticket").write_bytes(msgspec.json.encode(old))
    with pytest.raises(InputError, match="issue it again with `cotune ticket 'my lm'`"):
        read_ticket(tmp_path / "ticket")


def test_a_ticket_may_have_a_byte_order_mark_and_windows_line_ends(tmp_path):
    ticket = Ticket(job="café", key=b"key")
    (tmp_path / "ticket").write_bytes(b"\xef\xbb\xbf" + msgspec.json.encode(ticket) + b"\r\n")
    assert read_ticket(tmp_path / "ticket") == ticket


@pytest.mark.parametrize(
    "text",
    [
        "AKID\nkey/+=\n",
        "\ufeff\r\n AKID \r\n\r\nkey/+=\r\n",
        "AWS_ACCESS_KEY_ID=AKID\nAWS_SECRET_ACCESS_KEY=key/+=\n",
        "# lab\nexport AWS_SECRET_ACCESS_KEY='key/+='\nexport AWS_ACCESS_KEY_ID=\"AKID\"\n",
        "[default]\naws_access_key_id = AKID\naws_secret_access_key = key/+=\n",
        "S3_KEY=AKID  # lab\nS3_SECRET=key/+=\n",
        "Key ID: AKID\nSecret key: key/+=\n",
    ],
)
def test_an_s3_key_is_read_as_people_save_it(tmp_path, text):
    (tmp_path / "key").write_text(text, "utf-8")
    assert read_s3_key(tmp_path / "key") == ("AKID", "key/+=")


@pytest.mark.parametrize(
    "text",
    [
        "hush",
        "USER=AKID\nPASSWORD=hush\n",
        "AWS_ACCESS_KEY_ID=AKID\nAWS_SECRET_ACCESS_KEY=\n",
        "AKID\nAWS_SECRET_ACCESS_KEY=hush\n",
        "AWS_ACCESS_KEY_ID=AKID\nAWS_SECRET_ACCESS_KEY=hush\nAWS_SESSION_TOKEN=hush\n",
        "id,secret\nAKID,hush\n",
    ],
)
def test_an_unclear_s3_key_is_refused_and_not_repeated(tmp_path, text):
    (tmp_path / "key").write_text(text)
    with pytest.raises(InputError, match="must hold two lines") as refusal:
        read_s3_key(tmp_path / "key")
    assert "hush" not in str(refusal.value)


def test_the_examples_queries_span_two_of_prometheuss_default_scrapes():
    monitor = tomllib.loads((DEPLOY / "cluster.toml").read_text())["pods"][1]["monitor"]
    for query in monitor["up"], monitor["down"]:
        assert int(re.search(r"\[(\d+)m]", query)[1]) > 2


def test_the_manual_makes_every_folder_that_the_unit_would():
    unit = (DEPLOY / "cotune@.service").read_text()
    manual = (DEPLOY.parent / "docs" / "cluster.md").read_text()
    made = re.search(r"install -d -o cotune .*", manual)[0].split()
    places = {"COTUNE_CLUSTER": "", "StateDirectory": "/var/lib/", "CacheDirectory": "/var/cache/"}
    for key, parent in places.items():
        assert parent + re.search(rf"{key}=(\S+)", unit)[1] in made
