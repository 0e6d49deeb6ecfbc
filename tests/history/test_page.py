import json
import re
from html.parser import HTMLParser
from urllib.parse import urlencode

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.core.configuration import Setting
from cotune.history import events as ev
from cotune.history.files import read_history
from cotune.history.report import page as pages
from cotune.history.report.content import Content
from cotune.history.report.page import render
from cotune.history.report.runs import content_of
from cotune.lab.simulator.comparison import run_policy
from cotune.lab.simulator.simulation import simulate
from tests.controller.rig import synchronous
from tests.history.browser import PHONE, needs_browser, shown_jobs, tab
from tests.lab.scenario.samples import JOB, background, fault, sample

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
    for shown in ("Pods 0, 1", "kill controller:leader", "fixed at 4 bits x1", "1 job unfinished"):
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
    assert "There are no jobs." in render(Content(title="idle", subtitle="", duration=0))


def test_jobs_end_as_the_ledger_says_and_the_spine_has_a_mean(report):
    content = content_of(read_history(report.parent))
    assert {job.name: job.state for job in content.jobs} == {"a": "failed", MARKUP: "reached"}
    assert content.links[0].mean.tenants == pytest.approx(0.7, abs=0.01) and not content.gaps
    assert "% full on average" in report.read_text()


def test_a_fault_names_the_job_that_it_held_up(tmp_path):
    faults = fault(20, "pause", "worker:a:1", 15) + fault(25, "kill", "controller:leader", 5)
    faults += fault(50, "kill", "worker:b:0", 10)
    content = content_of(simulate(sample(tmp_path, rest=JOB.format(name="b") + faults), "untuned"))
    held = {each.text: each.held for each in content.faults}
    # A job waits 10 s for a silent worker and none for a dead one, and then goes on without it.
    assert held["pause worker:a:1"] == {"a": pytest.approx(10, abs=0.5)}
    assert held["kill worker:b:0"] == {"b": pytest.approx(1.5, abs=0.5)}
    assert held["kill controller:leader"] == {}


def test_a_restart_that_no_harness_caused_is_listed_with_its_cost(report):
    faults = [each for each in content_of(read_history(report.parent)).faults if each.again]
    assert faults and all(each.text.startswith("diverged") for each in faults)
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


def test_every_job_keeps_some_decisions_and_local_steps_are_shown(report, monkeypatch):
    monkeypatch.setattr(pages, "MAX_DECISIONS", 20)
    content = content_of(read_history(report.parent))
    first = content.decisions[0]
    local = replace(first.configuration, job="late", setting=Setting(8, 1, 77))
    decisions = [first, *[first._replace(configuration=local)] * 100]
    steps = [step._replace(setting=local.setting) for step in content.jobs[0].steps]
    jobs = [replace(content.jobs[0], steps=steps)]
    page = Page(render(replace(content, decisions=decisions, jobs=jobs, totals=None)))
    rows = [each["data-job"] for tag, each in page.elements if tag == "tr" and each]
    assert rows == [first.configuration.job, *["late"] * 10]
    assert page.texts.count("77") == 11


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
