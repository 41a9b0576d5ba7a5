"""What the workbench's tests share. The last argument of their script is the node's HTTP address."""

import sys
from unittest import TestCase

import psycopg
from browser import opened, tile
from playwright.sync_api import expect

ADDRESS = f"http://{sys.argv.pop()}/"


class Workbench(TestCase):
    def setUp(self):
        self.database = self.enterContext(psycopg.connect(autocommit=True))
        self.page = self.enterContext(opened(ADDRESS))
        self.click("usage")

    def make(self, sql, undo, capture=None):
        self.database.execute(sql)
        self.addCleanup(self.database.execute, undo)
        if capture:
            self.page.reload()
            self.click(capture)

    def ask(self, sql):
        return self.database.execute(sql).fetchall()

    def button(self, name):
        return self.page.get_by_role("button", name=name, exact=True)

    def click(self, name):
        self.button(name).click()

    def field(self, label):
        return self.page.get_by_label(label, exact=True)

    def enter(self, label, text):
        self.field(label).fill(text)
        self.field(label).press("Enter")

    def slide(self, name, position):
        self.page.get_by_role("slider", name=name).fill(position)

    def tile(self, label):
        return tile(self.page, label)

    def expect_text(self, text):
        expect(self.page.locator("main")).to_contain_text(text)

    def run_sql(self, sql):
        self.click("Data")
        self.field("SQL").fill(sql)
        self.click("Run")

    def exported_file(self):
        with self.page.expect_download() as download:
            self.click("Export CSV")
        return download.value.path().read_bytes()

    def exported(self):
        return self.exported_file().decode("utf-8-sig")

    def await_a_poll(self):
        """Returns once the page has drawn a catalog that it read after this call."""
        self.make("CREATE CAPTURE polled AS SELECT count(*) FROM plans", "DROP CAPTURE polled")
        expect(self.button("polled")).to_be_visible()
