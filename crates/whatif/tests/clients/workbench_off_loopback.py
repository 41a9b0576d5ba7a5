"""The workbench and its API at an address that is not loopback. The arguments are the program and an empty folder.

It must run in a network namespace of its own, to which it gives that address. So nothing else can reach its node.
"""

import json
import socket
import ssl
import subprocess
import sys
import time
from base64 import b64encode
from contextlib import ExitStack
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from unittest import TestCase, main
from urllib.parse import quote

from browser import WAIT_MS, opened, tile, trusting
from playwright.sync_api import Page, expect

FOLDER, WHATIF = Path(sys.argv.pop()), sys.argv.pop()
HOST, PORT = "192.0.2.1", 8443
ADDRESS = f"https://{HOST}:{PORT}/"
LINK = f"{ADDRESS}#{quote(json.dumps({'capture': 'second', 'draft': {'steps': []}}))}"
CREDENTIALS = FOLDER / "credentials"
SETUP = """CREATE TABLE plans AS SELECT 10.00 AS fee;
CREATE CAPTURE first AS SELECT 1 + sum(fee) AS total FROM plans ALLOW (UPDATE plans SET fee);
CREATE CAPTURE second AS SELECT sum(fee) AS total FROM plans ALLOW (UPDATE plans SET fee);
CREATE USER ada PASSWORD 'lovelace'; CREATE USER bob PASSWORD 'b';
GRANT SELECT ON first TO ada, bob; GRANT SELECT ON second TO ada"""
# The page's next answer is held back until the page is about to be left.
HOLD_AN_ANSWER = """() => new Promise((isHeld) => {
  const send = fetch;
  const isLeft = new Promise((go) => addEventListener("beforeunload", () => go()));
  window.fetch = async (...request) => {
    const answer = await (await send(...request)).json();
    isHeld();
    await isLeft;
    return { ok: true, json: async () => answer };
  };
})"""
running = ExitStack()


def status_of(sql: str, login: str | None = None, host: str | None = None) -> int:
    """It trusts only the node's own authority, and checks the node's name."""
    connection = HTTPSConnection(HOST, PORT, context=ssl.create_default_context(cafile=CREDENTIALS / "ca.pem"))
    headers = {"Content-Type": "application/json"} | ({"Host": host} if host else {})
    if login:
        headers["Authorization"] = f"Basic {b64encode(login.encode()).decode()}"
    try:
        connection.request("POST", "/api/sql", json.dumps({"sql": sql}), headers)
        return connection.getresponse().status
    finally:
        connection.close()


def setUpModule() -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "this is no network namespace of its own"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    subprocess.run([WHATIF, "cluster", "credentials", CREDENTIALS, "--host", HOST], check=True, capture_output=True)
    (FOLDER / "password").write_text("first\n")
    flags = ["--credentials", CREDENTIALS, "--password-file", FOLDER / "password", "--memory-mib", "1024"]
    listeners = ["--sql", f"{HOST}:5432", "--http", f"{HOST}:{PORT}"]
    node = running.enter_context(subprocess.Popen([WHATIF, "node", "--data", FOLDER / "data", *listeners, *flags]))
    running.callback(node.kill)
    deadline = time.monotonic() + WAIT_MS / 1000
    while True:
        try:
            assert status_of(SETUP, "whatif:first") == 200
            return
        except ConnectionRefusedError:
            assert node.poll() is None and time.monotonic() < deadline, "the node has not started"
            time.sleep(0.05)


def sign_in(page: Page, user: str, password: str) -> None:
    page.get_by_label("User").fill(user)
    page.get_by_label("Password").fill(password)
    page.get_by_role("button", name="Sign in").click()


class OffLoopback(TestCase):
    def open(self, link: str = "") -> Page:
        page = self.enterContext(opened(ADDRESS, [trusting(CREDENTIALS / "node.pem")]))
        if link:
            page.goto("about:blank")
            page.goto(link)
        return page

    def test_nothing_is_served_in_the_clear_or_to_a_client_that_doubts_the_certificate(self) -> None:
        for connection, refusal in [
            (HTTPConnection(HOST, PORT), (HTTPException, ConnectionError)),
            (HTTPSConnection(HOST, PORT), ssl.SSLCertVerificationError),
        ]:
            with self.assertRaises(refusal):
                connection.request("GET", "/")
                connection.getresponse()
            connection.close()

    def test_nobody_is_the_administrator_without_the_password(self) -> None:
        for login, host in [(None, None), (None, "localhost"), ("whatif:", None), ("whatif:lovelace", "127.0.0.1")]:
            self.assertEqual(status_of("SELECT 1", login, host), 401)
        for sql in ("TABLE plans", "SELECT * FROM sources('first', 'plans')"):
            self.assertEqual([status_of(sql, login) for login in ("ada:lovelace", "whatif:first")], [403, 200])

    def test_the_administrator_signs_in_uploads_and_signs_out(self) -> None:
        page = self.open()
        expect(page.get_by_label("Password")).to_be_visible()
        self.assertNotIn("second", page.content())
        sign_in(page, "whatif", "first")
        page.get_by_role("button", name="Data").click()
        page.get_by_label("File").set_input_files({"name": "own.csv", "mimeType": "text/csv", "buffer": b"a\n1\n"})
        page.get_by_role("button", name="Load").click()
        expect(page.get_by_label("Upload")).to_contain_text("Loaded 1 row")
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Password")).to_be_empty()
        page.go_back()
        expect(page.get_by_label("Password")).to_be_empty()
        expect(page.locator("nav")).to_have_count(0)

    def test_a_link_outlasts_signing_in_and_has_no_password(self) -> None:
        page = self.open(LINK)
        sign_in(page, "ada", "lovelace")
        expect(tile(page, "Baseline")).to_have_text("10.00")
        page.get_by_role("button", name="Change plans fee").click()
        page.get_by_role("slider", name="fee").fill("-10")
        page.get_by_role("button", name="Copy link").click()
        expect(page.get_by_role("button", name="Copied")).to_be_visible()
        link = page.evaluate("navigator.clipboard.readText()")
        self.assertTrue(link.startswith(ADDRESS) and "lovelace" not in link, link)

        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Password")).to_be_empty()
        page.goto("about:blank")
        page.goto(link)
        sign_in(page, "bob", "b")
        expect(page.get_by_role("alert")).to_contain_text("There is no capture second")
        expect(page.locator(".tile")).to_have_count(0)

    def test_an_answer_that_comes_after_signing_out_leaves_nothing_in_the_tab(self) -> None:
        page = self.open()
        sign_in(page, "ada", "lovelace")
        expect(tile(page, "Baseline")).to_have_text("11.00")
        page.evaluate(HOLD_AN_ANSWER)
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Password")).to_be_empty()
        self.assertNotIn("ada", page.evaluate("JSON.stringify(sessionStorage)"))

    def test_a_link_outlasts_a_change_of_user(self) -> None:
        self.assertEqual(status_of("CREATE USER eve PASSWORD 'e'", "whatif:first"), 200)
        page = self.open()
        sign_in(page, "eve", "e")
        expect(page.get_by_role("button", name="Sign out")).to_be_visible()
        self.assertEqual(status_of("ALTER USER eve PASSWORD 'another'", "whatif:first"), 200)
        expect(page.get_by_label("Password")).to_be_visible()
        page.goto("about:blank")
        page.goto(LINK)
        sign_in(page, "ada", "lovelace")
        expect(tile(page, "Baseline")).to_have_text("10.00")


with running:
    main()
