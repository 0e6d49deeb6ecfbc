import json
import math
import re
from html.parser import HTMLParser
from statistics import fmean
from urllib.parse import urlencode

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.core.accounts import Hold
from cotune.core.configuration import Setting
from cotune.core.kinds import KINDS
from cotune.history import events as ev
from cotune.history.files import read_history
from cotune.history.report import page as pages
from cotune.history.report.charts import Charts
from cotune.history.report.content import Content, LinkContent, LinkPoint, StepPoint
from cotune.history.report.page import render
from cotune.history.report.runs import content_of
from cotune.history.results import results
from cotune.history.results.holds import Episodes
from cotune.lab.simulator.comparison import run_policy
from cotune.lab.simulator.simulation import simulate
from tests.controller.rig import synchronous
from tests.history.browser import PHONE, drawn_kinds, needs_browser, shown_jobs, tab
from tests.lab.scenario.samples import JOB, background, fault, sample, write

MARKUP = "<img src=x onerror=\"document.title='ran'\"></script>&amp;{{7*7}}"


class Page(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.elements, self.texts = [], []
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        self.elements.append((tag, dict(attributes)))

    def handle_data(self, text):
        self.texts.append(text)

    def jobs(self, hidden):
        tagged = [each for _, each in self.elements if "data-job" in each]
        return {each["data-job"] for each in tagged if ("hidden" in each) == hidden}


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    """One job diverges twice, and the other has a name that looks like markup."""
    folder = tmp_path_factory.mktemp("run")
    other = JOB.replace('"{name}"', json.dumps(MARKUP)) + "min_bits = 4\n"
    rest = other + background((0, 0.7)) + fault(20, "kill", "controller:leader", 10)
    run_policy(sample(folder, top=f"name = {json.dumps(MARKUP)}", rest=rest), "fixed:0.5:1", folder)
    assert CliRunner().invoke(app, ["report", str(folder)]).exit_code == 0
    return folder / "report.html"


def test_the_page_shows_links_jobs_faults_and_reasons(report):
    page = Page(report.read_text())
    text = " ".join(page.texts)
    for shown in (
        "Pods 0, 1",
        "kill controller:leader",
        "fixed at 4 bits x1",
        "1 job unfinished: a",
    ):
        assert shown in text
    paths = [each for tag, each in page.elements if tag == "path"]
    assert {"tenants", "fleet", "loss", "target"} <= {each["class"] for each in paths}
    assert all(re.fullmatch(r"[MLHVZ\d.,\- ]+", each["d"]) for each in paths)


def test_the_page_loads_nothing_and_names_stay_text(report):
    page = Page(report.read_text())
    links = [each.get("src") or each.get("href") for _, each in page.elements]
    assert set(links) == {None, "data:,"}
    assert not re.search(r"url\(|@import", report.read_text())
    assert MARKUP in page.texts and page.jobs(hidden=False) == {"a", MARKUP}


def test_an_empty_cluster_has_a_page_too():
    assert "There are no jobs." in render(Content(title="idle", subtitle=""))


def test_jobs_end_as_the_ledger_says_and_the_spine_has_a_mean(report):
    content = content_of(read_history(report.parent))
    assert {job.name: job.state for job in content.jobs} == {"a": "failed", MARKUP: "reached"}
    loads = content.links[0].loads
    assert loads["load"] - loads["fleet_load"] == pytest.approx(0.7, abs=0.01) and not content.gaps
    assert "% full on average" in report.read_text()


def test_a_fault_names_the_job_that_it_held_up(tmp_path):
    faults = fault(20, "pause", "worker:a:1", 15) + fault(25, "kill", "controller:leader", 5)
    faults += fault(50, "kill", "worker:b:0", 10)
    events = simulate(sample(tmp_path, rest=JOB.format(name="b") + faults), "untuned")
    held = {each.text: each.held for each in content_of(events).faults}
    # A job waits 8.5 s for a paused worker and none for a dead one, and then goes on without it.
    # It also loses the step under way, and stands still while the worker comes back.
    for name, text, wait_s in (("a", "pause worker:a:1", 8.5), ("b", "kill worker:b:0", 1.5)):
        lost, back = (each.held_up_s for each in results(events).regroups if each.job == name)
        assert held[text] == {name: pytest.approx(lost + back)}
        at = next(e.at for e in events if isinstance(e, ev.Fault) and text.endswith(e.target))
        began = next(each.at for each in results(events).regroups if each.job == name)
        assert began + lost - at == pytest.approx(wait_s, abs=0.5)
    assert held["kill controller:leader"] == {}


def test_a_restart_that_waits_for_the_controllers_is_one_episode_with_their_loss(tmp_path):
    faults = fault(17, "kill", "controller:all", 60) + fault(20, "kill", "worker:a:1", 2)
    events = simulate(sample(tmp_path, rest=JOB.format(name="b") + faults), "untuned")
    (episode,) = content_of(events).faults
    assert episode.text == "kill controller:all; kill worker:a:1"
    stood_s = results(events).jobs[0].totals.faults_s
    assert episode.held == {"a": pytest.approx(stood_s, abs=0.2)} and stood_s > 57


def test_a_replica_that_stands_by_or_one_store_holds_up_nobody(tmp_path):
    faults = fault(0, "kill", "store:1", 40) + fault(15, "kill", "controller:2", 30)
    faults += fault(20, "pause", "worker:a:1", 15)
    content = content_of(simulate(sample(tmp_path, rest=faults), "untuned"))
    assert [each.text for each in content.faults if each.held] == ["pause worker:a:1"]


def held(tmp_path, rest):
    episodes = content_of(simulate(sample(tmp_path, rest=rest), "untuned")).faults
    return {(each.text, each.at): (each.end, round(each.held.get("a", 0))) for each in episodes}


def test_workers_that_die_together_are_one_episode_without_an_outage_meanwhile(tmp_path):
    kills = "".join(fault(20, "kill", f"worker:a:{rank}", 60) for rank in range(2))
    found = held(tmp_path, kills + fault(20, "kill", "controller:all", 50))
    assert found["kill controller:all", 20] == (70, 0)
    assert found["kill worker:a:0; kill worker:a:1", 20][1] >= 60


def test_a_fault_that_never_heals_takes_no_later_ones_healing(tmp_path):
    found = held(
        tmp_path,
        fault(10, "kill", "controller:leader") + fault(50, "kill", "controller:leader", 20),
    )
    assert [until for until, _ in found.values()] == [math.inf, 70]


def test_a_pause_that_a_step_sits_out_is_blamed(tmp_path):
    events = simulate(sample(tmp_path), "untuned")
    late = [replace(it, at=it.at + 5) if it.at > 20 else it for it in events]
    late += [ev.Fault(20, "pause", "worker:a:1"), ev.Fault(25, "pause", "worker:a:1", True)]
    [outage] = content_of(sorted(late, key=lambda event: event.at)).faults
    assert outage.held == {"a": pytest.approx(5, abs=0.3)}


def test_a_worker_is_not_known_to_be_back_because_the_job_trains_on():
    (found := Episodes()).add("a", Hold(1, 2, "lost-worker"))
    (lost,) = found.in_order()[0].outages
    assert lost.may_last
    found.add("a", Hold(8, 9, "rejoined"))
    assert (lost.until, lost.may_last) == (9, False)


def test_a_job_whose_last_steps_have_no_loss_shows_no_recent_one(tmp_path):
    content = content_of(simulate(sample(tmp_path), "untuned"))
    steps = content.jobs[0].steps
    steps[-50:] = [step._replace(loss=None) for step in steps[-50:]]
    assert "No recent loss" in render(content)


def test_a_workers_return_is_no_fault_of_its_own():
    found = Episodes()
    found.add("a", Hold(10, 12, "lost-worker"))
    found.add("a", Hold(30, 33, "rejoined"))
    assert [(each.text, each.held) for each in found.in_order()] == [("a lost a worker", {"a": 5})]


def test_json_has_the_saving_the_load_and_who_finished(tmp_path):
    path = write(tmp_path, rest=JOB.format(name="b") + 'start = "300 s"\n' + background((0, 0.75)))
    told = [
        json.loads(CliRunner().invoke(app, [*words, "--json"]).stdout)
        for words in (["simulate", str(path), "--out", str(tmp_path)], ["report", str(tmp_path)])
    ]

    for each in told:
        assert (each["last_job"], each["unfinished"]) == ("b", [])
        link, jobs = each["links"][0], [job["totals"] for job in each["jobs"]]
        assert link["load"] - link["fleet_load"] == pytest.approx(0.75, abs=0.01)
        assert all(max(it["least_saved_s"], 0) < it["saved_s"] < it["most_saved_s"] for it in jobs)
        assert each["totals"]["saved_s"] == pytest.approx(2 * sum(job["saved_s"] for job in jobs))


def test_a_streamed_job_is_drawn_at_the_bits_that_it_sent_without_their_flicker():
    sent, setting = [0.25, 0.2] * 20 + [0.03, 0.035] * 30, Setting(0.25, 1, landing="split")
    steps = [StepPoint(at, 1, setting, None, bits) for at, bits in enumerate(sent, 1)]
    first, *_, last = Charts(Content(title="", subtitle="", ended=100)).stays(steps)
    assert (first.setting, last.setting.bits) == (setting, 1 / 32)
    assert 40 <= first.ended <= last.began < 55


def test_time_with_no_sample_is_not_drawn_as_measured():
    points = [LinkPoint(at, 1, 0.5 * (at < 50), 0) for at in (*range(11, 21), *range(61, 91))]
    content = Content(title="", subtitle="", ended=100, links=[LinkContent("Pod 0", points)])
    areas = Charts(content).link_areas(points)
    assert areas.measured == "M100.0,0H200.0V100H100.0ZM600.0,0H900.0V100H600.0Z"
    assert areas.tenants.count("M") == 2 and content.links[0].loads["load"] == 0.125


@needs_browser
@synchronous
async def test_on_a_phone_a_picked_job_has_its_own_faults_its_loss_and_every_reason(tmp_path):
    faults = fault(20, "pause", "worker:a:1", 15) + fault(50, "kill", "worker:b:0", 10)
    rest = JOB.format(name="b") + JOB.format(name="c") + faults
    content = content_of(simulate(sample(tmp_path, rest=rest), "untuned"))
    (path := tmp_path / "report.html").write_text(render(content))
    async with tab(viewport=PHONE) as page:
        await page.goto(f"{path.as_uri()}#job=b")
        (row,) = await page.locator("#faults tbody tr:visible").all_inner_texts()
        assert "kill worker:b:0" in row and await page.locator("rect.fault:visible").count() == 1
        last = fmean(step.loss for step in content.jobs[1].steps[-10:])
        assert await page.locator(".last:visible b").inner_text() == f"{last:.3g}"
        beyond = "all => all.filter(each => each.getBoundingClientRect().right > innerWidth).length"
        assert await page.locator("td:visible").evaluate_all(beyond) == 0
        await page.fill("#filter", "c")
        assert await page.locator("#no-faults").is_visible()


def test_a_restart_that_no_harness_caused_is_listed_with_its_cost(report):
    faults = [each for each in content_of(read_history(report.parent)).faults if each.again]
    assert faults and all(each.text.startswith("a diverged") for each in faults)
    assert all(each.again == {"a": 55} for each in faults)
    assert "and 55 steps done again" in report.read_text()


WORKERS = (ev.GenerationEntered, ev.RoundApplied, ev.StepMeasured, ev.GrantHeard, ev.RecipeDeclared)


@pytest.mark.parametrize(
    ("keeps", "said"),
    [
        (lambda event: isinstance(event, WORKERS), "how the run began"),
        (lambda event: event.at < 30, "cut short"),
        (lambda event: not isinstance(event, ev.EntrySaved), "nothing from the ledger"),
        (lambda event: not (isinstance(event, WORKERS) and 40 < event.at < 60), "are missing"),
        (lambda event: not isinstance(event, WORKERS), "are missing"),
    ],
)
def test_a_history_with_parts_missing_opens_and_says_so(report, keeps, said):
    content = content_of(list(filter(keeps, read_history(report.parent))))
    text = " ".join(Page(render(content)).texts)
    assert "This history is incomplete" in text and said in text
    assert {job.name for job in content.jobs} == {"a", MARKUP} and content.totals.compute_s > 0


def test_every_job_keeps_some_decisions_and_streaming_is_shown(report, monkeypatch):
    monkeypatch.setattr(pages, "MAX_DECISIONS", 20)
    content = content_of(read_history(report.parent))
    first = content.decisions[0]
    streamed = replace(first.configuration, job="late", setting=Setting(0.77, 1, landing="split"))
    decisions = [first, *[first._replace(configuration=streamed)] * 100]
    steps = [step._replace(setting=streamed.setting) for step in content.jobs[0].steps]
    jobs = [replace(content.jobs[0], steps=steps)]
    page = Page(render(replace(content, decisions=decisions, jobs=jobs, totals=None)))
    rows = [each["data-job"] for tag, each in page.elements if tag == "tr" and "data-job" in each]
    assert rows == [first.configuration.job, *["late"] * 10]
    assert page.texts.count("0.77") == page.texts.count("split") == 1
    assert page.texts.count(str(streamed.setting)) == 10


@needs_browser
@synchronous
async def test_every_kind_of_step_is_drawn_and_named(report, tmp_path):
    content = content_of(read_history(report.parent))
    job, settings = content.jobs[0], [Setting(32, 1), Setting(0.5, 1, landing="split")]
    settings += [Setting(32, 1, landing=each) for each in ("mirror", "rest", "twin")]
    assert [it.kind for it in settings] == [*KINDS]
    each_s = (content.ended - content.began) / len(settings)
    steps = [
        StepPoint(content.began + n * each_s, each_s, it, 1) for n, it in enumerate(settings, 1)
    ]
    content = replace(content, jobs=[replace(job, steps=steps)], totals=None)
    (path := tmp_path / "kinds.html").write_text(render(content))
    async with tab(viewport=PHONE) as page:
        await page.goto(path.as_uri())
        assert await drawn_kinds(page) == [it.name for it in KINDS]


@needs_browser
@synchronous
async def test_on_a_phone_names_are_whole_and_run_nothing_and_back_stays_on_the_page(report):
    async with tab(viewport=PHONE) as page:
        await page.goto(f"{report.as_uri()}#{urlencode({'job': MARKUP})}")
        assert await shown_jobs(page) == {MARKUP}
        assert await page.title() == f"{MARKUP} · cotune" and not await page.locator("img").count()
        await page.click("#all-jobs")
        assert await shown_jobs(page) == {"a", MARKUP}
        cut = "all => all.filter(each => each.scrollWidth > each.clientWidth).length"
        assert await page.locator("html, .name").evaluate_all(cut) == 0
        await page.click("#timeline [data-job=a] button")
        assert await shown_jobs(page) == {"a"}
        await page.go_back()
        assert await shown_jobs(page) == {"a", MARKUP} and page.url.startswith(report.as_uri())


def test_the_loss_is_not_drawn_across_the_time_in_which_a_job_was_dead(tmp_path):
    job = content_of(simulate(sample(tmp_path), "untuned")).jobs[0]
    steps = [StepPoint(at, 1, Setting(32, 1), 1 + (at > 100)) for at in range(1, 1001)]
    job = replace(job, began=0, ended=1000, steps=steps[:95] + steps[900:])
    before, after = Charts.loss_chart(job).path.split("M")[1:]
    xs = [[float(point.split(",")[0]) for point in line.split()] for line in (before, after)]
    assert max(xs[0]) <= 95 and min(xs[1]) >= 900


def test_a_held_out_target_is_named_and_not_drawn_against_the_training_loss(tmp_path):
    events = simulate(sample(tmp_path), "untuned")
    for index, event in enumerate(events):
        if isinstance(event, ev.GenerationAsked):
            events[index] = replace(event, spec=replace(event.spec, target_is_held_out=True))
    html = render(content_of(events))
    assert "held-out target" in html and 'class="target"' not in html


def test_a_stop_for_a_switch_of_setting_is_no_fault_and_no_restart(tmp_path):
    events = simulate(sample(tmp_path), "untuned")

    def shown(setting):
        regrouped = [
            ev.Regrouped(20, "a", 2, "rejoined", ""),
            ev.GenerationEntered(20, "a", 0, 2, 0, 0),
        ]
        later = [
            replace(
                it, at=it.at + 9, measurement=replace(it.measurement, generation=2, setting=setting)
            )
            for it in events
            if isinstance(it, ev.StepMeasured) and it.at > 20
        ]
        earlier = [it for it in events if it.at <= 20 and not isinstance(it, ev.JobAccounted)]
        content = content_of([*earlier, *regrouped, *later, ev.TargetReached(later[-1].at, "a", 0)])
        (job,) = content.jobs
        return (
            len(content.faults),
            job.restarts,
            round(job.totals.faults_s),
            round(job.totals.setbacks_s),
        )

    assert shown(Setting(32, 1)) == (1, 1, 9, 0)
    assert shown(Setting(16, 1)) == (0, 0, 0, 9)


def test_a_version_that_never_ran_is_marked(tmp_path):
    events = simulate(sample(tmp_path), "untuned")
    last = next(it for it in reversed(events) if isinstance(it, ev.EntrySaved))
    saved = last.entry.configuration
    late = replace(last.entry, configuration=replace(saved, version=saved.version + 1))
    content = content_of([*events, replace(last, at=events[-1].at, entry=late)])
    assert [each.has_run for each in content.decisions[-2:]] == [True, False]
    assert Page(render(content)).texts.count("not run") == 1


def test_a_history_whose_ledger_ends_early_claims_no_broken_promise(report):
    events = read_history(report.parent)
    cut = [it for it in events if it.at < 10 or isinstance(it, WORKERS)]
    text = " ".join(Page(render(content := content_of(cut))).texts)
    assert content.violations and "cannot confirm" in text and "Broken promises" not in text
    assert "Broken promises" in render(replace(content, gaps=()))
