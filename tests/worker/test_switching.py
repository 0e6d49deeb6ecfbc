"""A quick subset of `benchmarks/switches.py`."""

from rigs.switching import is_clean, switches_live


def test_switches_under_delays_and_a_failover_mix_no_round(tmp_path):
    result = switches_live(tmp_path, workers=6, switches=30, failovers=1)
    assert is_clean(result), result
    assert (result["switches"], result["failovers"], result["generations"]) == (30, 1, 1)


def test_without_the_defence_they_do(tmp_path):
    result = switches_live(tmp_path, workers=6, switches=30, failovers=1, build="mixed_rounds")
    assert result["first_violation"].startswith("one-version")


def test_nor_do_switches_to_twinned_steps_and_back(tmp_path):
    result = switches_live(tmp_path, workers=6, switches=12, failovers=1, twins=True)
    assert is_clean(result) and result["misses"] and result["switches"] == 12, result


def test_nor_do_switches_to_mirrored_steps_and_back(tmp_path):
    result = switches_live(tmp_path, workers=6, switches=12, failovers=1, mirrors=True)
    assert is_clean(result) and result["mismatches"] and result["switches"] == 12, result
