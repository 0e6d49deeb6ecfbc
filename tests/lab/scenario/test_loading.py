import itertools
from pathlib import Path

import msgspec
import pytest

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.core.inputs import files
from cotune.core.inputs.units import parse_bytes, parse_rate, parse_seconds
from cotune.lab.costs import step_cost
from cotune.lab.scenario.faults import Target
from cotune.lab.scenario.generator import KINDS, SUITES, generate, indexed
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import Scenario
from cotune.lab.testbed.jobs import workload_command
from tests.lab.scenario.samples import JOB, RECORDINGS, background, fault, sample, write


@pytest.mark.parametrize(
    ("parse", "value", "spellings"),
    [
        (parse_rate, 12.5e9, ["100 Gb/s", "100Gbps", "100 gbps", "100 Gbit/s", "12.5 GB/s"]),
        (parse_rate, 12.5e9, ["100 gigabits per second", "12,5 GBps", "1e5 Mb / s"]),
        (parse_bytes, 1.5e9, ["1.5 GB", "1.5gb", "1500 MB", "1,5 gigabytes", "12 Gbit"]),
        (parse_bytes, 2**30, ["1 GiB", "1024 mib"]),
        (parse_seconds, 90, ["90 s", "1.5 min", "90000ms", "90 Seconds", " 0.025 H "]),
        (parse_seconds, 0, [0, "0", "0 s"]),
    ],
)
def test_spellings_of_a_quantity_agree(parse, value, spellings):
    assert [parse(each) for each in spellings] == pytest.approx([value] * len(spellings))


@pytest.mark.parametrize(
    ("parse", "text", "cause"),
    [
        (parse_rate, "100 gb/s", "bits or bytes"),
        (parse_rate, "100 GB/S", "bits or bytes"),
        (parse_bytes, "1.5 Gb", "bits or bytes"),
        (parse_bytes, "1,500 MB", "ambiguous"),
        (parse_rate, "100 GB", "not a rate"),
        (parse_seconds, "3 GB", "not a time"),
        (parse_seconds, 0.4, "needs a unit"),
        (parse_seconds, True, "not a number"),
    ],
)
def test_a_quantity_is_never_guessed(parse, text, cause):
    with pytest.raises(ValueError, match=cause):
        parse(text)


def test_defaults(tmp_path):
    scenario = sample(tmp_path)
    (job,), network = scenario.jobs, scenario.network
    assert (scenario.name, scenario.controllers, scenario.deadline) == ("sample", 3, 48 * 3600)
    assert (network.min_share, network.monitor, network.protect_tenants) == (0.05, True, False)
    assert (job.name, job.pods, job.start, job.weight, job.loss_noise) == ("a", (0, 1), 0, 1, 0.02)
    assert (job.checkpoint_bytes, job.checkpoint_every, job.restart) == (3e9, 600, 10)
    assert job.spec().default == Setting(32, 1)


def test_copies_are_numbered_and_staggered(tmp_path):
    scenario = sample(tmp_path, job='count = 3\nstart = "5 s"\nstart_every = "1 min"')
    assert [(job.name, job.start) for job in scenario.jobs] == [
        ("a-0", 5),
        ("a-1", 65),
        ("a-2", 125),
    ]


def test_the_owners_limits_narrow_what_is_offered(tmp_path):
    (job,) = sample(tmp_path, job="min_bits = 4\nmax_accumulation = 1").jobs
    assert job.offered == (Setting(4, 1), Setting(32, 1))


def test_workers_are_split_evenly(tmp_path):
    (job,) = sample(tmp_path, network="pods = 4", job="pods = [3, 1, 0]").jobs
    assert msgspec.structs.replace(job, workers=8).pod_sizes == {3: 3, 1: 3, 0: 2}
    assert job.pod_sizes == {3: 1, 1: 1}


def test_a_scaled_scenario_survives_being_sent_to_another_process(tmp_path):
    scenario = sample(tmp_path, rest=fault(1, "kill", "worker:a:1", 2)).scaled(100)
    copy = msgspec.msgpack.decode(msgspec.msgpack.encode(scenario), type=Scenario)
    assert (copy.network.spine, copy.jobs[0].stand_in.gradient_bytes, copy.scale) == (1e7, 1e7, 100)
    assert (copy.faults, copy.jobs[0].compute) == (scenario.faults, 1)


def test_loads_add_up_and_repeat(tmp_path):
    loads = background((10, 0.5), (20, 0.2), extra='repeat = "30 s"')
    loads += background((0, '"10%"'), extra="pods = [1]")
    scenario = sample(tmp_path, rest=loads)
    times = (0, 10, 25, 31, 45, 3020)
    assert list(map(scenario.load_curve(0).at, times)) == [0, 0.5, 0.2, 0.2, 0.5, 0.2]
    assert scenario.load_curve(1).at(10) == pytest.approx(0.6)
    assert scenario.load_curve(0).segments(15, 42) == [(5, 0.5), (20, 0.2), (2, 0.5)]


def test_bursts_have_their_mean_lengths_and_follow_the_seed(tmp_path):
    path = write(tmp_path, rest='[[background]]\nburst = { load = 1, on = "1 s", off = "3 s" }')
    segments = load(path).load_curve(0).segments(0, 8000)
    assert sum(seconds * share for seconds, share in segments) == pytest.approx(2000, rel=0.1)
    first, again, other = (
        list(itertools.islice(load(path, seed).backgrounds[0].changes(), 5)) for seed in (1, 1, 2)
    )
    assert first == again != other


def test_faults_are_sorted_and_random_ones_follow_the_seed(tmp_path):
    listed = fault(9, "wipe", "Store:2") + fault(3, "isolate", "worker:a-0:1", 1, 'direction="in"')
    first, second = sample(tmp_path, rest=listed).faults
    assert (first.label, first.target) == ("isolate-in", Target("worker", 1, "a"))
    assert (str(second.target), second.duration) == ("store:2", 0)
    path = write(tmp_path, rest="[random_faults]\ncount = 600")
    drawn = load(path, 1).faults
    assert drawn == load(path, 1).faults != load(path, 2).faults
    assert len({(each.do, each.target.kind) for each in drawn}) == 6 * 4


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        ({"job": "wieght = 2"}, r"jobs\[0\].wieght: unknown key; did you mean 'weight'"),
        ({"job": 'checkpoint = { evry = "1 s" }'}, "checkpoint.evry: .*did you mean 'every'"),
        ({"job": "weight = true"}, "weight: must be a number"),
        ({"job": "weight = nan"}, "weight: must be a finite number"),
        ({"job": "overlap = 2"}, "overlap: must be less than or equal to 1"),
        ({"job": "pod_sizes = [999, 1]"}, r"jobs\[0\].pod_sizes: needs a number for each"),
        ({"job": "pods = [0, 2]"}, r"jobs\[0\].pods: there is no pod 2"),
        ({"job": "min_bits = 64"}, "no setting within min_bits = 64"),
        ({"job": 'model = "mlp"'}, "either `recording` or `model`"),
        ({"job": "count = 10001"}, "count: must be less than or equal to 10000"),
        ({"rest": JOB.format(name="a")}, r"jobs\[1\].name: two jobs are named 'a'"),
        ({"rest": background((0, 70))}, 'write "70%"'),
        ({"rest": background((5, 0.1), (1, 0.2))}, "times in `load` must rise"),
        ({"rest": "[background]\nload = 0.5"}, r"write \[\[background\]\]"),
        ({"rest": fault(1, "kill", "worker:b:0")}, "no job 'b'; did you mean 'a'"),
        ({"rest": fault(1, "kill", "controller:3")}, "from 0 to 2, leader or all"),
        ({"rest": fault(1, "skew", "controller:0")}, "`by`"),
        ({"top": "a." * 30_000 + "a = 1"}, "line 1: a key has over 16 parts"),
        ({"top": "[" + '"#" . ' * 30_000 + "a]"}, "line 1: a key has over 16 parts"),
        ({"top": "\nseed = " + "9" * 100_000}, "line 2: a key or number has over 100 characters"),
        ({"top": "seed = 0x" + "f" * 100_000}, "over 100 characters"),
        ({"top": f"seed = {2**64}"}, "seed: must fit in 64 bits"),
        ({"top": 'name = "' + '\\"' * 100_000}, "not valid TOML"),
        ({"top": '"\\u001b[2J" = 1'}, r"'\\x1b\[2J': unknown key"),
        ({"name": "a\\u001b[2J"}, r"jobs\[0\].name: must have no control characters"),
        ({"job": 'family = "\\u009b2J"'}, "family: must have no control characters"),
        ({"job": "weight = 10000"}, "weight: must be less than or equal to 1000"),
        (
            {"job": "max_accumulation = 40960"},
            "max_accumulation: must be less than or equal to 4096",
        ),
        (
            {"recording": "bits,accumulation,step,loss\n1e-9,1,1,1"},
            r"jobs\[0\]: .* is not a setting",
        ),
        ({"top": "seed =\xa01"}, "line 1: it has a non-breaking space"),
        ({"top": "seed = "}, "not valid TOML.*line 1"),
        ({"top": "seed = " + "[" * 5000}, "nested too deeply"),
        ({"recording": "bits,accumulation,step,loss\n32,1,1,2"}, "target_loss: no offered run"),
        ({"recording": "bits,accumulation,step,loss\n32,1,x,2"}, r"line.csv, line 2: step"),
    ],
)
def test_a_bad_scenario_is_refused_by_file_key_and_cause(tmp_path, parts, message):
    with pytest.raises(InputError, match=f"sample.toml: .*{message}"):
        sample(tmp_path, **parts)


def test_dots_and_long_words_in_strings_and_comments_are_only_text(tmp_path):
    text = "a." * 40 + "b" * 10
    top = f"# {text} {'=-' * 200} it's\nname = '''\n{text}'''"
    assert sample(tmp_path, top=top, name=text).name == text


def test_a_file_past_the_size_limit_is_refused(tmp_path):
    with pytest.raises(InputError, match="larger than the limit of 4 MB"):
        sample(tmp_path, top="#" * files.MAX_TOML_BYTES)


@pytest.mark.parametrize(
    "path", sorted(Path(__file__).parents[3].glob("scenarios/**/*.toml")), ids=lambda p: p.stem
)
def test_every_shipped_scenario_loads(path):
    assert load(path).jobs


@pytest.mark.parametrize("folder", ["", "set-aside", "assorted", "unseen"])
def test_the_whole_corpus_is_recorded_with_targets_that_its_exact_runs_reach(folder):
    models = [read() for read in indexed(RECORDINGS[0].parent / folder).values()]
    assert len(models) == (6 if folder else 13)
    for model in models:
        (exact,) = (run for run in model.runs if run.setting == Setting(32, 1))
        assert exact.lowest_loss < model.target_loss and model.loss_noise > 0


def test_generated_scenarios_load_and_depend_on_their_seed_alone(tmp_path):
    for seed in range(len(KINDS)):
        assert len(load(generate(seed, RECORDINGS[-1:], tmp_path / "first")).jobs) >= 12
    generate(1, RECORDINGS[-1:], tmp_path / "again")
    for path in (tmp_path / "again").iterdir():
        assert path.read_bytes() == (tmp_path / "first" / path.name).read_bytes()


def test_the_scarce_and_long_suites_change_only_the_spine_and_the_length(tmp_path):
    usual, scarce, long, _ = (
        load(generate(0, RECORDINGS[-1:], tmp_path / name, suite)) for name, suite in SUITES.items()
    )
    assert 10 * scarce.network.spine == usual.network.spine == long.network.spine
    assert usual.backgrounds == scarce.backgrounds == long.backgrounds and len(long.jobs) == 10
    as_recorded, same, stretched = (
        each.jobs[0].recording.runs[0] for each in (usual, scarce, long)
    )
    assert as_recorded.steps == same.steps and as_recorded.losses == stretched.losses
    assert stretched.steps == pytest.approx([10 * step for step in as_recorded.steps])


def test_a_real_model_gets_no_limit_that_the_scenario_did_not_give(tmp_path):
    real = '[[jobs]]\nname = "real"\nworkers = 2\nmodel = "tiny-lm"\ntarget_loss = 1\n'
    free, limited = (
        workload_command(sample(tmp_path, rest=real + limit).jobs[1], seed=0)
        for limit in ("", "max_accumulation = 32")
    )
    assert not {"--max-accumulation", "--min-bits"} & set(free)
    assert "--max-accumulation" in limited


def test_one_pod_is_offered_no_local_steps_and_one_worker_no_codec(tmp_path):
    recording = "bits,accumulation,local_steps,step,loss\n16,2,1,1,1\n4,2,1,1,1\n4,1,8,1,1"
    alone = JOB.format(name="alone").replace("workers = 2", "workers = 1")
    jobs = sample(tmp_path, job="pods = [1]", rest=alone, recording=recording).jobs
    for job, bits in zip(jobs, [(4, 16), (32,)], strict=True):
        assert job.spec().offered == job.offered == tuple(Setting(each, 2) for each in bits)


def test_hardware_is_stated_once_and_a_jobs_own_codec_speed_still_counts(tmp_path):
    table = '[hardware]\nencoding = "2 GB/s"\nmemory = "30 GB/s"\ngigaflops = 50\ncall = "1 ms"'
    plain = sample(tmp_path)
    (tmp_path / "other.toml").write_text(f'like = "sample.toml"\n{table}')
    for scenario in load(tmp_path / "other.toml"), sample(tmp_path, rest=table):
        hardware = scenario.jobs[0].stand_in.hardware
        assert (hardware.memory, hardware.workers_per_machine, hardware.call_s) == (30e9, 8, 0.001)
        assert (hardware.encoding, scenario.hardware.encoding) == (1e15, 2e9)
        assert scenario.network == plain.network


def test_scaling_a_scenario_changes_no_cost_but_the_spines_bytes(tmp_path):
    table = '[hardware]\ncores = 2\nmemory = "30 GB/s"\ngigaflops = 50\ncall = "1 ms"'
    whole = sample(tmp_path, rest=table)
    jobs = whole.jobs[0], whole.scaled(100).jobs[0]
    costs = [step_cost(job.stand_in, Setting(0.5, 1), [4, 4]) for job in jobs]
    assert costs[0].exchange.spine_bytes == 100 * costs[1].exchange.spine_bytes
    assert costs[0].exchange.least_s == pytest.approx(costs[1].exchange.least_s)
    assert costs[0].update_s == pytest.approx(costs[1].update_s)
    assert jobs[0].spec().costs == jobs[1].spec().costs != ()
