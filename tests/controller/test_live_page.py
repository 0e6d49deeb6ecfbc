"""The live report in a real browser, as leaders come and go."""

import asyncio
import re
from datetime import UTC, datetime

import pytest
from playwright.async_api import Error, expect

from cotune.cluster import create_cluster
from cotune.controller import web
from cotune.controller.core.work import Cancel, Freeze, Pin
from cotune.core.configuration import Setting
from tests.controller.core.world import FAST, SAFE, fleet_of
from tests.controller.rig import PATIENCE_S, SECRET, Rig, synchronous, until
from tests.controller.test_replica import get
from tests.history.browser import (
    PHONE,
    drawn_kinds,
    install_authority,
    needs_browser,
    shown_jobs,
    tab,
)

expect.set_options(timeout=1000 * PATIENCE_S)


@pytest.fixture(autouse=True)
def hasty(monkeypatch):
    monkeypatch.setattr(web, "REFRESH_S", 0.3)


def viewer_of(rig, replica, home=None):
    """A browser knows the password only for the replica at which it was typed."""
    origin, password = web.origin(rig.web[replica]), web.viewer_password(SECRET)
    known = {"username": web.VIEWER, "password": password, "origin": origin}
    return tab(home, viewport=PHONE, http_credentials=known)


@needs_browser
@synchronous
async def test_a_tab_says_its_age_follows_the_leader_and_keeps_its_place():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        for name in ("lm-1", "lm-2", "other"):
            await rig.start(name)
        await page.goto(web.origin(rig.web[0]))
        age, figures = page.locator("#age"), page.locator(".figures")
        await page.add_style_tag(content=".scroll { max-height: 40px }")
        await page.locator("#filter").press_sequentially("lm")
        await page.evaluate("scrollTo(0, 300); document.querySelector('.scroll').scrollTo(0, 20)")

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
        place = "[scrollY, document.querySelector('.scroll').scrollTop]"
        assert await page.evaluate(place) == [300, 20]
        await page.go_back()
        await expect(page.locator("#timeline [data-job=other]")).to_be_visible()


@needs_browser
@synchronous
async def test_a_replica_that_stands_by_shows_the_leaders_page():
    async with Rig() as rig, viewer_of(rig, 1) as page:
        job = await rig.start()
        job.leave()
        assert (await page.goto(web.origin(rig.web[1]))).status == 503
        await expect(page.locator("#timeline .outcome")).to_have_text("failed")
        await expect(page.locator("#losses")).to_contain_text("its lead exited")


@needs_browser
@synchronous
async def test_with_no_leader_a_link_to_a_job_does_not_deny_it():
    async with Rig() as rig, viewer_of(rig, 1) as page:
        await rig.start("lm")
        rig.tasks[0].cancel()
        await page.goto(f"{web.origin(rig.web[1])}/#job=lm")
        await expect(page.locator("#age")).to_contain_text("Looking for the leader")
        assert await page.is_hidden("#no-match")


@needs_browser
@synchronous
async def test_a_change_of_kind_shows_in_the_bands_and_the_decisions():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        await rig.start(offered=(SAFE, streamed := Setting(0.5, 1, landing="split")))
        await page.goto(web.origin(rig.web[0]))
        await rig.operator.command(Pin("job", streamed))
        await expect(page.locator("#timeline g title").last).to_contain_text("streamed")
        assert await drawn_kinds(page) == ["summed", "streamed"]
        assert {*await page.locator("td.kind").all_text_contents()} == {"summed", "streamed"}


@needs_browser
@synchronous
async def test_a_failed_job_is_among_the_top_figures():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        (await rig.start("lm")).leave()
        await page.goto(web.origin(rig.web[0]))
        await expect(page.locator("#timeline .outcome")).to_have_text("failed")
        assert "Failed1lm" in await page.locator(".figures .bad").all_text_contents()


@needs_browser
@synchronous
async def test_a_job_can_be_picked_with_the_password_in_the_address():
    async with Rig() as rig, tab() as page:
        for name in ("lm", "other"):
            await rig.start(name)
        await page.goto(f"http://{web.VIEWER}:{web.viewer_password(SECRET)}@{rig.web[0]}/")
        await page.locator("#timeline [data-job=lm] button").dispatch_event("click")
        await rig.operator.command(Freeze(True))
        await expect(page.locator(".figures")).to_contain_text("Frozen")
        assert await shown_jobs(page) == {"lm"}


@needs_browser
@pytest.mark.parametrize("place", ["#losses [data-job=other] button", "#decisions .scroll"])
@synchronous
async def test_a_refresh_keeps_the_keyboards_focus(place):
    async with Rig() as rig, viewer_of(rig, 0) as page:
        for name in ("lm", "other"):
            await rig.start(name)
        await page.goto(web.origin(rig.web[0]))
        await page.evaluate("place => document.querySelector(place).focus()", place)
        await rig.operator.command(Freeze(True))
        await expect(page.locator(".figures")).to_contain_text("Frozen")
        assert await page.evaluate("place => document.activeElement.matches(place)", place)


@needs_browser
@synchronous
async def test_a_filter_ignores_spaces_around_it_and_says_when_nothing_matches():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        for name in ("lm", "lm-2"):
            await rig.start(name)
        await page.goto(web.origin(rig.web[0]))
        await page.locator("#filter").press_sequentially(" lm ")
        assert await shown_jobs(page) == {"lm"} and await page.is_hidden("#no-match")
        await page.fill("#filter", "<b>vit")
        await expect(page.get_by_text("No job here has “<b>vit” in its name.")).to_be_visible()


@needs_browser
@synchronous
async def test_a_failover_keeps_the_decisions_and_their_times_and_a_silent_monitor_is_named():
    async with Rig() as rig, viewer_of(rig, 0) as page:
        job = await rig.start()
        await rig.operator.command(Pin(job.name, FAST))
        await job.reaches(FAST)
        await until(lambda: job.step > job.configuration.effective_step + 20)
        await page.goto(web.origin(rig.web[0]))
        await expect(page.locator(".link").first).to_contain_text("its monitor is stale")
        await expect(page.locator(".link").last).to_contain_text("has no monitor")
        rows = page.locator("#decisions tbody tr")
        before = await rows.all_inner_texts()

        rig.tasks[0].cancel()
        rig.ledger.elect(1)
        await rig.operator.command(Freeze(True))
        await expect(page.locator(".figures")).to_contain_text("Frozen")
        after = await rows.all_inner_texts()
        assert len(before) == 2 and [row[8:] for row in after] == [row[8:] for row in before]
        # Times are of the day, so have no zero to move.
        ago = datetime.now(UTC) - datetime.strptime(f"{after[-1][:8]} +0000", "%H:%M:%S %z")
        assert (ago.seconds + 1) % 86400 < 4 * PATIENCE_S


@needs_browser
@synchronous
async def test_all_jobs_come_back_at_once(monkeypatch):
    monkeypatch.setattr(web, "REFRESH_S", 3600)
    async with Rig() as rig, viewer_of(rig, 0) as page:
        for name in ("lm", "other"):
            await rig.start(name)
        await page.goto(f"{web.origin(rig.web[0])}/?jobs=lm")
        assert await shown_jobs(page) == {"lm"}
        await page.click("#all-jobs")
        assert await shown_jobs(page) == {"lm", "other"}


@needs_browser
@synchronous
async def test_an_old_pass_is_renewed_at_home_or_else_the_page_asks_to_sign_in(monkeypatch):
    async with Rig() as rig, viewer_of(rig, 1) as page:
        await page.goto(web.origin(rig.web[1]))
        await expect(page.locator(".figures")).to_contain_text("On")
        monkeypatch.setattr(web, "_passes", lambda _: ["later"])
        await rig.operator.command(Freeze(True))
        await expect(page.locator(".figures")).to_contain_text("Frozen")

        rig.tasks[1].cancel()
        await asyncio.wait([rig.tasks[1]])
        monkeypatch.setattr(web, "_passes", lambda _: ["later still"])
        await expect(page.locator("#age")).to_contain_text("pass has expired")
        await expect(page.locator("#age a")).to_have_attribute("href", f"{web.origin(rig.web[0])}/")


@needs_browser
@synchronous
async def test_over_https_a_browser_with_the_viewers_authority_follows_the_leader(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(web, "is_loopback", lambda _: False)
    cluster = create_cluster(tmp_path / "cluster", fleet_of(policy="untuned"))
    async with Rig(http_credentials=[cluster.web_certificates(n) for n in (0, 1)]) as rig:
        await rig.start()
        address = f"https://{rig.web[0]}"
        async with viewer_of(rig, 0) as page:
            with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
                await page.goto(address)

        install_authority(tmp_path, cluster.web_certificates(0).authority)
        async with viewer_of(rig, 0, tmp_path) as page:
            await page.goto(address)
            await expect(page.locator("#timeline [data-job=job]")).to_be_visible()
            rig.tasks[0].cancel()
            rig.ledger.elect(1)
            await rig.operator.command(Freeze(True))
            await expect(page.locator(".figures")).to_contain_text("Frozen")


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
