"""A page in Chromium, on a laptop's screen, that must raise no error and ask nothing of any other address."""

import shutil
import subprocess
from base64 import b64decode, b64encode
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path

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


def trusting(certificate: str | Path) -> str:
    """The flag by which the browser trusts this one key, and no other that it does not know."""
    key = subprocess.check_output(["openssl", "x509", "-pubkey", "-noout", "-in", certificate], text=True)
    digest = b64encode(sha256(b64decode("".join(key.splitlines()[1:-1]))).digest()).decode()
    return f"--ignore-certificate-errors-spki-list={digest}"


def tile(page, label):
    return page.locator(".tile").filter(has=page.get_by_text(label, exact=True)).locator("b")
