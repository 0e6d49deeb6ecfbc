"""Real Chromium, found on PATH."""

import contextlib
import shutil

import pytest
from playwright.async_api import async_playwright

PATH = next(filter(None, map(shutil.which, ("chromium", "google-chrome"))), None)
PHONE = {"width": 360, "height": 640}
needs_browser = pytest.mark.skipif(PATH is None, reason="needs Chromium on PATH")


@contextlib.asynccontextmanager
async def tab(**options):
    """Fails on an error in the page's script, or a breach of its content security policy."""
    errors = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=PATH, args=["--disable-quic"])
        page = await browser.new_page(**options)
        page.on("pageerror", errors.append)
        page.on("console", lambda said: "Security Policy" in said.text and errors.append(said.text))
        yield page
        await browser.close()
    assert not errors


async def shown_jobs(page):
    script = "all => all.map(each => each.dataset.job)"
    return set(await page.locator("[data-job]:visible").evaluate_all(script))
