"""Real Chromium, found on PATH."""

import contextlib
import ctypes
import os
import shutil
from itertools import groupby

import pytest
from playwright.async_api import async_playwright

PATH = next(filter(None, map(shutil.which, ("chromium", "google-chrome"))), None)
PHONE = {"width": 360, "height": 640}
needs_browser = pytest.mark.skipif(PATH is None, reason="needs Chromium on PATH")


@contextlib.asynccontextmanager
async def tab(home=None, **options):
    """Fails on an error in the page's script, or a breach of its content security policy."""
    errors, variables = [], os.environ | ({"HOME": str(home)} if home else {})
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=PATH, args=["--disable-quic"], env=variables
        )
        page = await browser.new_page(**options)
        page.on("pageerror", errors.append)
        page.on("console", lambda said: "Security Policy" in said.text and errors.append(said.text))
        yield page
        await browser.close()
    assert not errors


async def shown_jobs(page):
    script = "all => all.map(each => each.dataset.job)"
    return set(await page.locator("[data-job]:visible").evaluate_all(script))


def install_authority(home, pem):
    """As an import in Chromium's settings would, through the NSS library that it uses."""
    (folder := home / ".pki" / "nssdb").mkdir(parents=True)
    nss, smime = ctypes.CDLL("libnss3.so"), ctypes.CDLL("libsmime3.so")
    nss.PK11_GetInternalKeySlot.restype = smime.CERT_DecodeCertFromPackage.restype = ctypes.c_void_p
    assert nss.NSS_InitReadWrite(f"sql:{folder}".encode()) == 0
    slot = ctypes.c_void_p(nss.PK11_GetInternalKeySlot())
    assert nss.PK11_InitPin(slot, None, b"") == 0
    certificate = ctypes.c_void_p(smime.CERT_DecodeCertFromPackage(pem.encode(), len(pem)))
    assert nss.PK11_ImportCert(slot, certificate, ctypes.c_ulong(0), b"authority", 0) == 0
    assert nss.CERT_DecodeTrustString(trust := (ctypes.c_uint * 3)(), b"C,,") == 0
    assert nss.CERT_ChangeCertTrust(None, certificate, trust) == 0
    nss.CERT_DestroyCertificate(certificate)
    nss.PK11_FreeSlot(slot)
    assert nss.NSS_Shutdown() == 0


async def drawn_kinds(page):
    """Of each stretch of steps: the name that the legend gives to its top band's colour."""
    script = """all => all.map(band => {
        const keys = document.querySelectorAll('#timeline .heading .key');
        const { fill } = getComputedStyle(band);
        const key = [...keys].find(it => getComputedStyle(it.firstChild).backgroundColor == fill);
        return [key.textContent, band.previousSibling.textContent.split(':')[0]];
    })"""
    pairs = await page.locator("#timeline [data-job] g rect:first-of-type").evaluate_all(script)
    assert all(by_colour == by_title for by_colour, by_title in pairs)
    return [name for name, _ in groupby(name for name, _ in pairs)]
