import json
import os
import re
import shutil
import subprocess
from html.parser import HTMLParser
from urllib.parse import urlencode

import pytest
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.history.report.content import Content
from cotune.history.report.page import render
from cotune.lab.simulator.comparison import run_policy
from tests.lab.scenario.samples import JOB, background, fault, sample

MARKUP = "<img src=x onerror=\"document.title='ran'\"></script>&amp;{{7*7}}"
BROWSER = next(filter(None, map(shutil.which, ("chromium", "google-chrome"))), None)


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


@pytest.mark.skipif(BROWSER is None, reason="needs Chromium on PATH")
def test_in_a_real_browser_the_filter_works_and_a_name_runs_nothing(report, tmp_path):
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]
    flags += ["--disable-background-networking", "--disable-component-update"]
    flags += ["--enable-logging=stderr", f"--user-data-dir={tmp_path}", "--dump-dom"]
    flags += ["--no-sandbox"] if os.geteuid() == 0 else []
    url = f"{report.as_uri()}#{urlencode({'job': MARKUP})}"
    run = subprocess.run([BROWSER, *flags, url], capture_output=True, text=True, check=True)
    page = Page(run.stdout)
    assert (page.jobs(hidden=False), page.jobs(hidden=True)) == ({MARKUP}, {"a"})
    assert f"{MARKUP} · cotune" in page.texts
    assert "img" not in {tag for tag, _ in page.elements}
    assert ":CONSOLE" not in run.stderr
