"""A page in Chromium, on a laptop's screen, that must raise no error and ask nothing of any other address."""

import shutil
from contextlib import contextmanager

from playwright.sync_api import expect, sync_playwright

WAIT_MS = 60_000
QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
QUIET += ["--disable-component-update", "--disable-sync"]
expect.set_options(timeout=WAIT_MS)


@contextmanager
def opened(address, flags=()):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=[*QUIET, *flags])
        screen = {"width": 1366, "height": 768}
        page = browser.new_page(viewport=screen, permissions=["clipboard-read", "clipboard-write"])
        page.set_default_timeout(WAIT_MS)
        complaints = []
        page.on("pageerror", lambda error: complaints.append(error))
        page.on("request", lambda request: request.url.startswith((address, "blob:")) or complaints.append(request))
        page.goto(address)
        try:
            yield page
        finally:
            assert complaints == [], complaints


def tile(page, label):
    return page.locator(".tile").filter(has=page.get_by_text(label, exact=True)).locator("b")
