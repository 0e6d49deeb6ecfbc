"""The live report in a real browser, as leaders come and go."""

import re

import pytest
from playwright.async_api import expect

from cotune.controller import web
from cotune.controller.core.work import Cancel, Freeze
from tests.controller.rig import PATIENCE_S, SECRET, Rig, synchronous, until
from tests.controller.test_replica import get
from tests.history.browser import PHONE, needs_browser, shown_jobs, tab

expect.set_options(timeout=1000 * PATIENCE_S)


@pytest.fixture(autouse=True)
def hasty(monkeypatch):
    monkeypatch.setattr(web, "REFRESH_S", 0.3)


def viewer_of(rig, replica):
    """A browser knows the password only for the replica at which it was typed."""
    origin, password = web.origin(rig.web[replica]), web.viewer_password(SECRET)
    known = {"username": web.VIEWER, "password": password, "origin": origin}
    return tab(viewport=PHONE, http_credentials=known)


@needs_browser
@synchronous
async def test_a_tab_says_its_age_follows_the_leader_and_keeps_its_place():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        for name in ("lm-1", "lm-2", "other"):
            await rig.start(name)
        await page.goto(web.origin(rig.web[0]))
        age, figures = page.locator("#age"), page.locator(".figures")
        await page.locator("#filter").press_sequentially("lm")
        await page.evaluate("scrollTo(0, 300); document.querySelector('.scroll').scrollTo(50, 0)")

        await rig.operator.command(Freeze(True))
        await expect(figures).to_contain_text("Frozen")
        await expect(age).to_have_text(re.compile(r"^Live, \d s old"))

        rig.ledger.terms += 1  # The leader's writes hang, and nobody succeeds it.
        await expect(age).to_have_text(re.compile(r"^Not live: \d+ s old"))
        rig.tasks[0].cancel()
        rig.ledger.elect(1)
        await rig.operator.command(Cancel("lm-2"))
        await expect(page.locator("#timeline [data-job=lm-2] .outcome")).to_have_text("cancelled")
        await expect(age).to_have_text(re.compile("^Live"))

        assert await shown_jobs(page) == {"lm-1", "lm-2"}
        await expect(page.locator("#filter")).to_be_focused()
        place = "[scrollY, document.querySelector('.scroll').scrollLeft]"
        assert await page.evaluate(place) == [300, 50]
        await page.go_back()
        await expect(page.locator("#timeline [data-job=other]")).to_be_visible()


@needs_browser
@synchronous
async def test_a_replica_that_stands_by_shows_the_leaders_page():
    async with Rig() as rig, viewer_of(rig, 1) as page:
        job = await rig.start()
        job.task.cancel()
        assert (await page.goto(web.origin(rig.web[1]))).status == 503
        await expect(page.locator("#timeline .outcome")).to_have_text("failed")
        await expect(page.locator("#losses")).to_contain_text("its lead exited")


@synchronous
async def test_a_pass_opens_only_the_page_and_expires(monkeypatch):
    async with Rig() as rig:
        _, page = await get(rig, "/")
        shown = {"Cotune-Pass": re.search(r"viewing_pass&#34;:&#34;(\w+)", page)[1]}
        assert web.viewer_password(SECRET) not in page
        statuses = [(await get(rig, path, shown))[0] for path in ("/", "/status", "/metrics")]
        assert statuses == [200, 401, 401]
        assert (await get(rig, "/", {"Cotune-Pass": "guess"}))[0] == 401
        later = web.time.time() + 3 * 3600
        monkeypatch.setattr(web.time, "time", lambda: later)
        assert (await get(rig, "/", shown))[0] == 401


@synchronous
async def test_a_leader_that_was_deposed_unawares_shows_nothing_as_current():
    async with Rig() as rig:
        rig.ledger.elect(1)
        await until(rig.status)
        assert (await get(rig, "/status"))[0] == 503
