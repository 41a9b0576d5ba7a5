"""The workbench while its tables and captures change under it, and as it is reached by links and by Back."""

import csv
import io
import json
from unittest import main
from urllib.parse import quote

from playwright.sync_api import expect
from workbench_case import ADDRESS, Workbench

SETUP = """
CREATE TABLE offers AS SELECT * FROM (VALUES (1, 'one', 10.00), (2, 'two', 20.00), (3, 'idle', 5.00)) v (id, label, fee);
CREATE TABLE clients AS SELECT * FROM (VALUES (1, 'north', 1000), (2, 'south', 2000)) v (offer, region, size);
INSERT INTO clients SELECT NULL, 'none', 0 FROM generate_series(1, 9);
CREATE CAPTURE fees AS SELECT region, size, sum(fee) AS total FROM clients c JOIN offers o ON c.offer = o.id GROUP BY 1, 2
ALLOW (UPDATE offers SET fee BY (label); UPDATE clients SET offer BY (region, size))"""


class Fees(Workbench):
    def setUp(self) -> None:
        super().setUp()
        self.make(SETUP, "DROP CAPTURE IF EXISTS fees; DROP TABLE offers, clients", "fees")
        expect(self.tile("Baseline")).to_have_text("30.00")

    def stop_polling(self) -> None:
        """The page does not poll while it is hidden, so only its own answers can tell it of a change."""
        self.page.evaluate("Object.defineProperty(document, 'hidden', { value: true })")

    def expect_sheet(self, values: list[str]) -> None:
        expect(self.page.locator(".sheet td.quiet")).to_have_text(values)

    def paste(self, label: str, text: str) -> None:
        self.page.evaluate("text => navigator.clipboard.writeText(text)", text)
        self.field(label).press("Control+V")


class Versions(Fees):
    def test_a_lever_lists_the_captured_keys_until_a_refresh(self) -> None:
        self.database.execute("INSERT INTO offers VALUES (202, 'new', 1); DELETE FROM offers WHERE id = 2")
        self.click("Change clients offer")
        options = self.field("offer").locator("option")
        expect(options).to_have_text(["as is", "1 · one", "2 · two", "3 · idle"])
        self.field("offer").select_option("2")
        expect(self.tile("Scenario")).to_have_text("220.00")
        expect(self.field("Stale")).to_be_visible()
        expect(self.page.get_by_text("No row of")).to_have_count(0)
        self.click("Refresh")
        self.expect_text("No row of offers has id 2")
        self.field("offer").select_option("202")
        expect(options).to_have_text(["as is", "1 · one", "3 · idle", "202 · new"])
        expect(self.tile("Scenario")).to_have_text("11")

    def test_a_sheet_has_all_captured_rows_and_follows_the_figures(self) -> None:
        self.stop_polling()
        self.database.execute("UPDATE offers SET fee = fee * 2")
        self.click("Sheet for offers")
        self.expect_sheet(["5.00", "10.00", "20.00"])
        self.database.execute("REFRESH CAPTURE fees; UPDATE offers SET fee = 0")
        self.slide("fee", "10")
        expect(self.tile("Baseline")).to_have_text("60.00")
        self.assertNotIn("5.00", self.page.locator(".sheet").inner_text())
        self.expect_sheet(["10.00", "20.00", "40.00"])
        expect(self.field("Stale")).to_be_visible()

    def assert_exports_what_it_shows(self, total: str) -> None:
        rows = list(csv.DictReader(io.StringIO(self.exported())))
        self.assertEqual(sum(float(row["total: Scenario"]) for row in rows), float(total))
        self.expect_text("The data had changed")
        expect(self.tile("Scenario")).to_have_text(total)

    def test_an_export_and_the_screen_are_of_one_version(self) -> None:
        self.stop_polling()
        self.click("SQL")
        self.database.execute("UPDATE offers SET fee = fee * 2; REFRESH CAPTURE fees")
        self.assert_exports_what_it_shows("60.00")

    def test_that_holds_for_a_table_that_only_the_scenario_reads(self) -> None:
        self.make("CREATE TABLE rises AS SELECT 1 AS rise", "DROP TABLE rises")
        self.click("Any SQL")
        self.field("Statement").fill("UPDATE offers SET fee = fee + (SELECT rise FROM rises) -- by the list")
        self.click("Apply")
        expect(self.tile("Scenario")).to_have_text("32.00")
        self.click("SQL")
        self.database.execute("UPDATE rises SET rise = 5")
        self.assert_exports_what_it_shows("40.00")


class Figures(Fees):
    def test_a_type_that_rounds_is_named_wherever_it_does(self) -> None:
        rounded = "fee holds 2 decimal places, so each new value is rounded"
        self.database.execute("ALTER TABLE offers ALTER fee TYPE numeric(6,2); REFRESH CAPTURE fees")
        self.slide("fee", "-10")
        expect(self.field("Statement 1")).to_contain_text(rounded)
        self.click("Sheet for offers")
        self.enter("fee of one", "1.555")
        expect(self.field("Statement 2")).to_contain_text(rounded)
        for view in ("Sweep", "Tornado"):
            self.click(view)
            expect(self.page.locator(".results")).to_contain_text(rounded)

    def test_the_goal_that_no_change_meets_is_met_by_none(self) -> None:
        self.database.execute("ALTER TABLE offers ALTER fee TYPE numeric(6,2); REFRESH CAPTURE fees")
        self.click("Sweep")
        expect(self.tile("fee")).to_have_text("0.00%")
        self.enter("Goal", "33")
        expect(self.tile("fee")).to_have_text("9.98%")

    def test_a_number_may_be_typed_as_the_page_shows_it(self) -> None:
        self.database.execute("INSERT INTO clients SELECT 3, 'west', n FROM generate_series(1, 400) n; REFRESH CAPTURE fees")
        results = self.page.locator(".results")
        results.get_by_label("Add a filter").select_option("size")
        expect(results.get_by_label("size", exact=True)).to_have_attribute("type", "text")
        self.enter("size", "1,000")
        expect(self.tile("Baseline")).to_have_text("10.00")
        self.enter("size", "1,00")
        expect(results.get_by_role("alert")).to_contain_text("22P02")

    def test_a_pasted_header_is_no_row_whatever_its_names(self) -> None:
        self.click("Sheet for offers")
        self.expect_sheet(["5.00", "10.00", "20.00"])
        for label, pasted, difference in [
            ("Paste a sheet", "Offer\tPrice 2027\none\t11\n", "+1.00"),
            ("Paste a sheet", "New price\tLabel\n1,012.00\tone\n", "+1,002.00"),
            ("fee of idle", "New fee\n1\n13\n", "+3.00"),
        ]:
            self.paste(label, pasted)
            expect(self.tile("Difference")).to_have_text(difference)
            expect(self.page.locator(".sheet tbody th")).to_have_text(["idle", "one", "two"])
        self.paste("Paste a sheet", "one\t1,500")
        expect(self.field("Statement 2").get_by_role("alert")).to_be_visible()


class Places(Fees):
    def expect_only(self, text: str) -> None:
        expect(self.page.get_by_role("alert")).to_contain_text(text)
        expect(self.page.locator(".tile")).to_have_count(0)

    def test_a_link_that_leads_nowhere_says_so(self) -> None:
        def link(capture: str, steps: list[object]) -> str:
            return f"{ADDRESS}#{quote(json.dumps({'capture': capture, 'draft': {'steps': steps}}))}"

        for address, text in [
            (link("<img src=nowhere>", []), "There is no capture <img src=nowhere>"),
            (link("fees", [])[:-4], "cut short"),
            (link("gone", []), "There is no capture gone"),
        ]:
            self.page.goto(address)
            self.expect_only(text)
        self.page.goto(link("fees", [{"kind": "lever"}]))
        expect(self.page.get_by_role("alert")).to_contain_text("these are not its figures")
        self.click("fees")
        expect(self.page.get_by_role("alert")).to_have_count(0)
        self.database.execute("DROP CAPTURE fees")
        self.expect_only("There is no capture fees")

    def test_back_and_forward_go_through_the_tabs(self) -> None:
        self.slide("fee", "10")
        self.click("Data")
        self.click("Scenarios")
        self.page.go_back()
        expect(self.button("Data")).to_have_attribute("aria-pressed", "true")
        self.page.go_back()
        expect(self.tile("Difference")).to_have_text("+3.00")
        self.page.go_forward()
        expect(self.button("Data")).to_have_attribute("aria-pressed", "true")


main()
