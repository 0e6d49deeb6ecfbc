"""The shipped rules, with their real waits. benchmarks/alerts.py fires them from a real cluster."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
RULES = ROOT / "deploy" / "alerts.yml"
NAMES = re.findall(r"alert: Cotune(\w+)", RULES.read_text())

# A sample a minute for fifteen hours.
WELL = {
    "cotune_leading": "1x900",
    'up{job="cotune"}': "1x900",
    "cotune_terms_total": "1x900",
    "cotune_frozen": "0x900",
    'cotune_errors_total{where="policy"}': "0x900",
    'cotune_write_seconds_bucket{le="0.5"}': "0+60x900",
    'cotune_write_seconds_bucket{le="2.5"}': "0+60x900",
    'cotune_write_seconds_bucket{le="+Inf"}': "0+60x900",
    'cotune_job_state{name="a",state="running"}': "1x900",
    'cotune_job_step{name="a"}': "0+9x900",
    'cotune_job_generation{name="a"}': "1x900",
    'cotune_job_checkpoint_step{name="a"}': "0+9x900",
    'cotune_link_monitor_stale{pod="0"}': "0x900",
    'cotune_node_serving{node="controller:0"}': "1x900",
    'cotune_node_serving{node="store:0"}': "1x900",
    'cotune_node_serving{node="store:1"}': "1x900",
    'cotune_store_missing_blocks{node="store:0"}': "0x900",
    'cotune_store_healed{node="store:0"}': "1x900",
    'cotune_store_free_bytes{node="store:0"}': "950x900",
}
# What differs from that, and the alerts that must then be firing, and no others.
TROUBLES = [
    ({}, []),
    ({"cotune_leading": "0x900"}, ["NoLeader"]),
    ({'up{job="cotune"}': "0x900"}, ["ReplicaDown"]),
    ({"cotune_terms_total": "0+1x900"}, ["LeaderFlapping"]),
    ({"cotune_frozen": "1x900"}, ["Frozen"]),
    ({'cotune_errors_total{where="policy"}': "0+1x900"}, ["Errors"]),
    ({'cotune_write_seconds_bucket{le="0.5"}': "0+30x900"}, ["SlowLedger"]),
    ({'cotune_job_state{name="b",state="ledger-behind"}': "1x900"}, ["LedgerBehind"]),
    ({'cotune_job_state{name="b",state="failed"}': "1x900"}, ["JobOutOfReach"]),
    ({'cotune_job_state{name="b",state="waiting-for-cap"}': "1x900"}, ["JobNotStarting"]),
    ({'cotune_job_step{name="a"}': "7x900"}, ["JobStuck"]),
    ({'cotune_job_standstill_seconds{name="a",cause="cut"}': "0+60x900"}, ["JobStalled"]),
    ({'cotune_job_standstill_seconds{name="a",cause="script"}': "0+60x900"}, []),
    ({'cotune_job_standstill_seconds{name="a",cause="store"}': "0+60x900"}, ["JobWaiting"]),
    ({'cotune_job_generation{name="a"}': "0+1x900"}, ["JobRestarting"]),
    ({'cotune_job_saves_refused{name="a"}': "1x900"}, ["SavesRefused"]),
    ({'cotune_job_checkpoint_step{name="a"}': "7x900"}, ["CheckpointsLate"]),
    ({'cotune_link_monitor_stale{pod="0"}': "1x900"}, ["MonitorStale"]),
    ({'cotune_node_serving{node="controller:0"}': "0x900"}, ["NodeDown"]),
    ({'cotune_node_serving{node="store:0"}': "0x900"}, ["NodeDown", "StoreDown"]),
    ({'cotune_store_missing_blocks{node="store:0"}': "3x900"}, ["StoreNotHealed"]),
    ({'cotune_store_healed{node="store:0"}': "0x900"}, ["StoreHealingSlow"]),
    ({'cotune_store_free_bytes{node="store:0"}': "950-1x900"}, ["StoreFilling"]),
]


def test_every_alert_has_a_trouble_here_and_a_row_in_the_runbook():
    assert {name for _, names in TROUBLES for name in names} == set(NAMES)
    runbook = (ROOT / "docs" / "runbook.md").read_text()
    assert all(f"`Cotune{name}`" in runbook for name in NAMES)


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool on PATH")
def test_each_trouble_fires_its_alerts_and_no_other(tmp_path):
    def case(changes, names):
        firing = [{"labels": f'{{alertname="Cotune{name}"}}', "value": 1} for name in names]
        query = 'count by (alertname) (ALERTS{alertstate="firing"})'
        series = [{"series": key, "values": value} for key, value in (WELL | changes).items()]
        checks = [{"expr": query, "eval_time": "15h", "exp_samples": firing}]
        return {"interval": "1m", "input_series": series, "promql_expr_test": checks}

    tests = [case(*trouble) for trouble in TROUBLES]
    file = {"rule_files": [str(RULES)], "evaluation_interval": "10m", "tests": tests}
    (path := tmp_path / "rules.yml").write_text(json.dumps(file))
    run = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
