import math
import statistics

import pytest

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.lab.costs import round_cost
from cotune.lab.scenario.recording_csv import read_recording, write_recording
from cotune.lab.scenario.replay import ComputeTimes, Replay
from tests.lab.scenario.samples import RECORDING, sample

HEADER, *ROWS = RECORDING.splitlines()
PLAIN, DOUBLE, STALLS, DIVERGES = Setting(32, 1), Setting(32, 2), Setting(1, 1), Setting(0.5, 1)


def runs_in(tmp_path, text):
    path = tmp_path / "saved.csv"
    path.write_bytes(text.encode())
    return read_recording(path).runs


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + RECORDING.replace("\n", "\r\n"),
        RECORDING.replace(",", ";").replace(".", ","),
        RECORDING.replace(",", "\t"),
        "Runs of March, by setting\n\n" + RECORDING.replace("\n", "\n,,,\n# a remark\n"),
        "\n".join([HEADER.title().replace("_", " "), *reversed(ROWS), HEADER, ROWS[0]]),
        "\n".join(f'"{line}", "extra"'.replace(",", '","', 5) for line in (HEADER, *ROWS)),
        RECORDING.replace("nan", "inf"),
    ],
    ids=["windows", "semicolons", "tabs", "title", "reordered", "quoted", "infinite"],
)
def test_a_recording_reads_the_same_however_it_was_saved(tmp_path, text):
    assert runs_in(tmp_path, text) == runs_in(tmp_path, RECORDING)


def log(column, *rows):
    return "\n".join([f"bits,accumulation,step,loss,{column}", *(f"32,1,{row}" for row in rows)])


TRAINED = "1,3,", "10,2.5,", "20,2,", "30,1.5,"


@pytest.mark.parametrize("none", ["", "nan", "NaN"])
@pytest.mark.parametrize("column", ["eval_loss", "val/acc", "Validation Loss", "train_loss"])
def test_a_log_is_read_whole_though_its_evaluations_have_no_loss(tmp_path, column, none):
    evaluations = (f"{step},{none},0.7" for step in (0, 10, 15, 30, 34))
    text = log(column, *(row + none for row in TRAINED), *evaluations) + f"\n,,35,{none},0.6"
    assert runs_in(tmp_path, text) == runs_in(tmp_path, log(column, *TRAINED))


@pytest.mark.parametrize("none", ["", "nan", "inf"])
def test_a_run_that_trains_on_after_a_row_with_no_loss_has_not_diverged(tmp_path, none):
    text = log("epoch", f"10,{none},", *TRAINED, f"15,{none},", f"30,{none},")
    assert runs_in(tmp_path, text) == runs_in(tmp_path, log("epoch", *TRAINED))


@pytest.mark.parametrize(
    "rows",
    [
        (*TRAINED, "15,nan,2.4", "35,nan,1.6", "40,nan,"),
        (*TRAINED, "35,,1.6", "40,nan,", "40,,nan", "50,nan,", "55,,nan"),
        (*TRAINED, "40,nan,", "50,0.0,", "60,0.0,"),
        (*TRAINED, "40,inf,", "50,9000,"),
        [row + "2.4" for row in (*TRAINED, "40,nan,")],
    ],
    ids=["after evaluations", "among them", "then zeros", "then huge", "a repeated evaluation"],
)
def test_a_divergence_in_such_a_log_is_seen(tmp_path, rows):
    (run,) = runs_in(tmp_path, log("val_loss", *rows))
    assert (run.diverges_at, run.losses) == (40, (3, 2.5, 2, 1.5))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (RECORDING.replace("noise_scale", "noise_scal"), "line 1: .*did you mean 'noise_scale'"),
        (RECORDING.replace("loss", "x"), "line 1: the column 'loss' is missing"),
        (RECORDING + "32,1,1,2.5,8,0", "line 18: step 1 of 32 bits x1 differs from line 2"),
        (RECORDING + "32,1,107,,8,0", "line 18: loss is empty from here .*write nan if"),
        (RECORDING + "#DIV/0!,1,7,2,8,0", "line 18: bits: '#DIV/0!' is not a number"),
        (RECORDING + "32,1,7,2,5,8,0", "line 18: 7 cells, but the header has 6"),
        (RECORDING + "32,1.5,7,2,8,0", "line 18: accumulation must be a whole number"),
        (HEADER + '\n32,1,"1,000",2,8,0', "line 2: step: '1,000' is ambiguous"),
        (HEADER, "no rows"),
    ],
    ids=range(9),
)
def test_a_bad_recording_is_refused_by_line_and_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=f"saved.csv.*{message}"):
        runs_in(tmp_path, text)


PLAIN_TABLE = (
    "bits,accumulation,step,loss\n32,1,0,5.512\n32,1,1000,2.254\n8,1,0,5.512\n8,1,1000,2.5\n"
)


def with_column(name, cell="1"):
    header, *rows = PLAIN_TABLE.splitlines()
    return "\n".join([f"{name},{header}", *(f"{cell},{row}" for row in rows)])


ORDINARY = {
    "a separator in a heading": with_column('"tokens, M"'),
    "a cell that is a column's name": with_column("sweep", "bits"),
    "a decimal comma in another column": with_column("gpus", '"0,1"').replace(",2.5", ",2.500"),
    **{name: with_column(name) for name in ("global_step", "loss_scale", "padding", "max_steps")},
    "a title that names the columns": f"Loss by step for each bits and accumulation\n{PLAIN_TABLE}",
    "a remark with a quotation mark": PLAIN_TABLE.replace("\n8,1,0", '\n# so, "8 bits\n8,1,0'),
    "two files joined": PLAIN_TABLE.partition("\n8,")[0]
    + "\nloss;step;bits;accumulation\n5,512;0;8;1\n2,5;1000;8;1",
    "steps in thousands": PLAIN_TABLE.translate({44: ";", 46: ","})
    .replace("1000", "1.000")
    .replace("2,5\n", "2,500\n"),
}


@pytest.mark.parametrize("case", ORDINARY)
def test_an_ordinary_table_is_read_as_a_plain_one(tmp_path, case):
    assert runs_in(tmp_path, ORDINARY[case]) == runs_in(tmp_path, PLAIN_TABLE)


def test_a_quotation_that_is_left_open_swallows_no_rows(tmp_path):
    text = 'bits,accumulation,step,loss,note\n32,1,0,5,"first\n32,1,9,2,\n'
    with pytest.raises(InputError, match="line 2: a quotation mark is not closed"):
        runs_in(tmp_path, text)


def test_what_is_written_reads_back(tmp_path):
    runs = runs_in(tmp_path, RECORDING)
    write_recording(tmp_path / "copy.csv", runs)
    assert read_recording(tmp_path / "copy.csv").runs == runs


def replay_of(tmp_path, **parts):
    return Replay(sample(tmp_path, **parts).jobs[0], seed=1)


def step(replay, setting, times=1):
    for _ in range(times):
        replay.advance(setting)
    return replay.cursor.loss


def test_steps_between_rows_are_interpolated_up_to_the_target(tmp_path):
    replay = replay_of(tmp_path)
    assert step(replay, PLAIN, 26) == pytest.approx(2.5)
    step(replay, PLAIN, 74)
    assert not replay.reached
    step(replay, PLAIN)
    assert replay.reached and replay.failure is None


def test_steps_before_the_first_listed_one_are_not_had_for_free(tmp_path):
    recording = "bits,accumulation,step,loss\n32,1,50,2\n32,1,100,1\n32,2,50,1"
    replay = replay_of(tmp_path, recording=recording)
    assert step(replay, DOUBLE) == pytest.approx(3 - 0.04)
    assert step(replay, PLAIN) == pytest.approx(3 - 0.06)


def test_a_switch_enters_the_new_run_where_it_first_reached_the_best_loss(tmp_path):
    replay = replay_of(tmp_path, recording=RECORDING + "32,1,11,2.5,8,0\n32,1,21,2.9,8,0")
    assert step(replay, PLAIN, 21) == pytest.approx(2.9)
    assert replay.failure is None
    assert step(replay, DOUBLE) == pytest.approx(2.5 - 0.04)


def test_switching_back_and_forth_neither_gains_nor_loses(tmp_path):
    replay = replay_of(tmp_path)
    for _ in range(10):
        step(replay, PLAIN)
        step(replay, DOUBLE)
    assert replay.cursor.loss == pytest.approx(3 - 9 * 0.02 - 10 * 0.04)


@pytest.mark.parametrize(
    ("before", "after", "idle"), [(1, 2, 0), (2, 8, 5), (1, 8, 10), (8, 1, 10)]
)
def test_each_doubling_past_the_first_costs_five_steps(tmp_path, before, after, idle):
    replay = replay_of(tmp_path)
    loss = step(replay, Setting(32, before), 3)
    assert step(replay, Setting(32, after), idle) == loss
    assert step(replay, Setting(32, after)) < loss


def test_a_run_that_never_got_lower_makes_no_progress(tmp_path):
    replay = replay_of(tmp_path)
    loss = step(replay, PLAIN, 60)
    assert (step(replay, STALLS, 500), replay.failure) == (loss, "stalled")
    assert step(replay, PLAIN) == pytest.approx(loss - 0.02)


def test_a_run_that_diverged_first_leaves_nan_until_a_checkpoint_is_restored(tmp_path):
    replay = replay_of(tmp_path)
    loss = step(replay, PLAIN, 60)
    checkpoint = replay.cursor
    assert math.isnan(step(replay, DIVERGES)) and replay.failure == "diverged"
    assert math.isnan(step(replay, PLAIN, 5))
    assert replay.failure is None and math.isnan(replay.signals().loss)
    replay.cursor = checkpoint
    assert step(replay, PLAIN) == pytest.approx(loss - 0.02)


def test_signals_carry_the_stated_noise(tmp_path):
    replay = replay_of(tmp_path, job="loss_noise = 0.2\nmin_bits = 1")
    loss = step(replay, DOUBLE, 5)
    reports = [replay.signals() for _ in range(4000)]
    assert [bits for bits, _ in reports[0].codec_errors] == [32, 4, 1]
    for values, mean, deviation in [
        ([each.loss for each in reports], loss, 0.2 / math.sqrt(2)),
        ([each.noise_scale for each in reports], 8, 0.3 * 8),
        ([dict(each.codec_errors)[4] for each in reports], 0.02, 0.3 * 0.02),
    ]:
        assert statistics.fmean(values) == pytest.approx(mean, rel=0.02)
        assert statistics.stdev(values) == pytest.approx(deviation, rel=0.06)


def test_absent_columns_give_absent_signals(tmp_path):
    replay = replay_of(tmp_path, recording="bits,accumulation,step,loss\n32,1,1,3\n32,1,9,1")
    step(replay, PLAIN)
    assert (replay.signals().noise_scale, replay.signals().codec_errors) == (None, ())


def test_a_step_waits_for_the_slower_of_two_workers(tmp_path):
    times = ComputeTimes(sample(tmp_path, job="compute_jitter = 0.1").jobs[0], seed=1)
    mean = statistics.fmean(times.slowest_worker(4) for _ in range(4000))
    assert mean == pytest.approx(4 + 0.1 * math.sqrt(4) / math.sqrt(math.pi), abs=0.01)


def test_a_rate_and_the_bits_really_sent_are_reported_and_written_back(tmp_path):
    recording = (
        "bits,accumulation,step,loss,learning_rate,sent_bits\n"
        "32,1,1,3,0.01,\n32,1,9,1,0.01,\n1,1,1,3,0.02,6\n1,1,9,1,0.02,1.5\n"
    )
    replay = replay_of(tmp_path, recording=recording)
    step(replay, PLAIN)
    assert (replay.signals().learning_rate, replay.signals().sent_bits) == (0.01, None)
    step(replay, STALLS)
    stand_in = replay.job.stand_in
    assert replay.signals().sent_bits == 2
    assert round_cost(stand_in, 1, [1, 1]).spine_bytes == stand_in.gradient_bytes / 16
    write_recording(tmp_path / "copy.csv", replay.job.recording.runs)
    assert set((tmp_path / "copy.csv").read_text().split()) == set(recording.split())


@pytest.mark.parametrize(
    ("row", "values"),
    [
        ("1,000;2.5;1,300", (1000, 2.5, 1300)),
        ("1.000;2,5;1.300,5", (1000, 2.5, 1300.5)),
        ("1\xa0000;2,5;1,300", (1000, 2.5, 1.3)),
        ("1'000'000;2.125;1.300", (1e6, 2.125, 1.3)),
        ("2.000;2.5;1.300", (2, 2.5, 1.3)),
    ],
)
def test_thousands_are_told_from_decimals_by_the_rest_of_the_file(tmp_path, row, values):
    path = tmp_path / "grouped.csv"
    path.write_text(f"bits;accumulation;step;loss;noise_scale\n32;1;1;3;1\n32;1;{row}", "utf-8")
    last = read_recording(path).runs[0].rows[-1]
    assert (last.step, last.loss, last.noise_scale) == values


def test_a_landing_is_read_as_people_write_it_and_written_back(tmp_path):
    text = "bits,accumulation,step,loss,landing\n1,1,1,3,\n1,1,1,3,On time\n1,1,1,3,SPLIT\n"
    runs = runs_in(tmp_path, text)
    assert [run.setting.landing for run in runs] == ["", "on-time", "split"]
    write_recording(tmp_path / "again.csv", runs)
    assert repr(read_recording(tmp_path / "again.csv").runs) == repr(runs)
    with pytest.raises(InputError, match="line 4: landing must be empty or one of"):
        runs_in(tmp_path, text.replace("SPLIT", "soon"))


def test_a_switch_does_not_take_a_warm_up_back_but_a_decay_shows(tmp_path):
    slow = ["32,1,1,9,0.2", "32,1,5,5,1", "32,1,9,1,1"]
    quick = ["32,2,1,5,0.2", "32,2,2,4,0.4", "32,2,3,3,1", "32,2,4,1,0.5"]
    header = "bits,accumulation,step,loss,learning_rate"
    replay, rates = replay_of(tmp_path, recording="\n".join([header, *slow, *quick])), []
    for setting, steps in (PLAIN, 5), (DOUBLE, 1), (DOUBLE, 2):
        step(replay, setting, steps)
        rates.append(replay.signals().learning_rate)
    assert rates == [1, 1, 0.5]
