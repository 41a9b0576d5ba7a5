"""The workbench, in a real browser. The argument is the node's HTTP address."""

import shutil
import sys
from unittest import TestCase, main

from playwright.sync_api import expect, sync_playwright

ADDRESS = f"http://{sys.argv.pop()}/"
expect.set_options(timeout=60_000)


class Workbench(TestCase):
    def setUp(self):
        chromium = self.enterContext(sync_playwright()).chromium
        self.browser = chromium.launch(executable_path=shutil.which("chromium"))
        self.page, self.complaints = self.browser.new_page(), []
        self.page.on("pageerror", lambda error: self.complaints.append(error))
        self.page.on("request", lambda request: request.url.startswith(ADDRESS) or self.complaints.append(request))
        self.page.goto(ADDRESS)
        self.page.get_by_role("button", name="usage").click()

    def tearDown(self):
        self.assertEqual(self.complaints, [])

    def click(self, name):
        self.page.get_by_role("button", name=name, exact=True).click()

    def tile(self, label):
        return self.page.locator(".tile", has_text=label).locator("b")

    def run_sql(self, sql):
        expect(self.page.get_by_label("SQL")).not_to_be_empty()
        self.page.get_by_label("SQL").fill(sql)
        self.click("Run")

    def test_a_slider_moves_the_answer_and_every_digit_reaches_the_table_and_the_csv(self):
        self.page.get_by_role("slider", name="rate").fill("-10")
        self.page.get_by_label("name", exact=True).select_option("Basic")
        expect(self.page.get_by_label("SQL")).to_contain_text("rate = rate * 0.90")
        expect(self.tile("Difference")).to_have_text("−150,000,000,000,000,000.00")
        self.click("Rows")
        expect(self.page.locator(".table")).to_contain_text("900,000,000,000,000,000.009000")
        with self.page.expect_download() as download:
            self.click("Export CSV")
        line = "Basic,2026-01-01,1000000000000000000.010000,900000000000000000.009000,-100000000000000000.001000,"
        self.assertIn(line, download.value.path().read_text())

    def test_an_empty_cell_tells_why(self):
        self.click("why not?")
        expect(self.page.get_by_label("Why not")).to_contain_text("name = 'Plus' AND month = '2026-02-01'")
        expect(self.page.get_by_label("Why not")).to_contain_text("No relaxing")

    def test_a_link_brings_back_the_levers_but_does_not_run_typed_sql(self):
        self.page.get_by_role("slider", name="rate").fill("50")
        self.page.get_by_label("SQL").fill("DROP CAPTURE usage")
        self.page.wait_for_function("() => location.hash.includes('DROP')")
        self.page.reload()
        expect(self.tile("Difference")).to_have_text("+850,000,000,000,000,000.02")
        expect(self.page.get_by_text("not run yet")).to_be_visible()

    def test_figures_are_what_they_are_called(self):
        expect(self.tile("Baseline")).to_be_visible()
        rate = "(SELECT rate FROM plans WHERE name = 'Basic')"
        scenario = "WHAT IF (UPDATE plans SET rate = rate / 2)"
        self.run_sql(f"{scenario} SELECT -{rate} AS profit")
        expect(self.page.locator(".tile", has_text="Difference")).to_contain_text("+50.00%")
        self.run_sql(f"{scenario} SELECT a, 'x' AS b, n * {rate} AS moved FROM (VALUES ('up', 100), ('down', -100)) v (a, n)")
        expect(self.page.get_by_role("heading", name="Change in moved")).to_be_visible()
        self.run_sql(f"{scenario} SELECT sum(rate) FROM plans WHERE false")
        expect(self.tile("Scenario")).to_have_text("null")

    def test_a_float_is_a_measure(self):
        expect(self.tile("Baseline")).to_be_visible()
        tiny = "SELECT name, (rate / 1000000)::float8 AS tiny FROM plans WHERE name = 'Basic'"
        self.run_sql(f"WHAT IF (UPDATE plans SET rate = rate / 2) {tiny}")
        expect(self.page.locator(".tile", has_text="Difference")).to_contain_text("−50.00%")

    def test_a_figure_before_an_integer_key_is_a_measure(self):
        expect(self.tile("Baseline")).to_be_visible()
        query = "SELECT name, sum(rate * year) AS revenue, year FROM plans, (VALUES (100), (200)) v (year) GROUP BY 1, 3"
        self.run_sql(f"WHAT IF (UPDATE plans SET rate = rate * 2) {query}")
        expect(self.tile("Difference")).to_have_text("+9.00")

    def test_an_integer_figure_after_a_key_with_a_fraction_is_a_measure(self):
        expect(self.tile("Baseline")).to_be_visible()
        query = "SELECT discount, max(rate * n)::integer FROM plans, (VALUES (0.1, 1000), (0.2, 3000)) v (discount, n) GROUP BY 1"
        self.run_sql(f"WHAT IF (UPDATE plans SET rate = rate * 2) {query}")
        expect(self.page.locator(".tile", has_text="Difference")).to_contain_text("+100.00%")

    def test_typed_sql_runs_and_errors_have_hints(self):
        expect(self.tile("Baseline")).to_be_visible()
        self.page.get_by_label("SQL").fill("SET undeclared = 'refuse'; WHAT IF (DELETE FROM plans) SELECT * FROM usage")
        self.click("Run")
        expect(self.page.get_by_role("alert")).to_contain_text("WI001")
        self.page.get_by_label("SQL").fill("SELECT '<img src=nowhere>' AS \"<b>\"")
        self.click("Run")
        expect(self.page.locator(".table")).to_contain_text("<b><img src=nowhere>")

    def test_a_query_without_a_scenario_shows_no_difference(self):
        self.run_sql("SELECT * FROM usage WHERE name = 'Plus'")
        expect(self.page.get_by_role("heading", name="SELECT 1")).to_be_visible()
        expect(self.tile("Difference")).to_have_count(0)

    def test_a_scenario_is_compared_with_the_same_query(self):
        doubled = "WHAT IF (UPDATE plans SET rate = rate * 2 WHERE name <> ') SELECT * FROM usage')"
        for query, baseline in [
            ("SELECT * FROM usage WHERE name = 'Plus'", "200,000,000,000,000,000.02"),
            ("SELECT * FROM usage ORDER BY revenue DESC LIMIT 1", "1,000,000,000,000,000,000.01"),
            ("SELECT name, month, revenue * 2 AS revenue FROM usage", "3,400,000,000,000,000,000.08"),
            ("SELECT sum(revenue) FROM usage", "1,700,000,000,000,000,000.04"),
        ]:
            self.run_sql(f"{doubled} {query}")
            expect(self.tile("Baseline")).to_have_text(baseline)
            expect(self.tile("Difference")).to_have_text(f"+{baseline}")
            expect(self.page.get_by_role("button", name="why not?")).to_have_count(0)

    def test_the_baseline_follows_a_capture_that_is_replaced(self):
        def capture(factor):
            query = f"SELECT name, sum(rate * {factor}) AS total FROM plans GROUP BY 1"
            sql = f"CREATE OR REPLACE CAPTURE replaced AS {query} ALLOW (UPDATE plans SET rate BY (name))"
            self.assertTrue(self.page.request.post(f"{ADDRESS}api/sql", data={"sql": sql}).ok)

        capture(100)
        self.addCleanup(self.page.request.post, f"{ADDRESS}api/sql", data={"sql": "DROP CAPTURE replaced"})
        self.click("replaced")
        expect(self.tile("Baseline")).to_have_text("3.00")
        capture(1000)
        self.page.get_by_role("slider", name="rate").fill("10")
        expect(self.tile("Difference")).to_have_text("+3.00")

    def test_a_lever_can_be_filtered_on_the_empty_text(self):
        sql = """CREATE TABLE goods AS SELECT * FROM (VALUES ('', 100.00), ('a', 900.00)) v (kind, price);
          CREATE CAPTURE worth AS SELECT sum(price) AS total FROM goods ALLOW (UPDATE goods SET price BY (kind))"""
        self.assertTrue(self.page.request.post(f"{ADDRESS}api/sql", data={"sql": sql}).ok)
        self.addCleanup(self.page.request.post, f"{ADDRESS}api/sql", data={"sql": "DROP CAPTURE worth; DROP TABLE goods"})
        self.page.reload()
        self.click("worth")
        self.page.get_by_role("slider", name="price").fill("10")
        self.page.get_by_label("kind", exact=True).select_option(index=1)
        expect(self.tile("Difference")).to_have_text("+10.00")

    def test_a_saved_scenario_can_be_built_on(self):
        self.page.get_by_role("slider", name="rate").fill("-50")
        expect(self.tile("Difference")).to_have_text("−850,000,000,000,000,000.02")
        self.click("Save as…")
        self.page.get_by_label("Name", exact=True).fill("Half price")
        self.page.keyboard.press("Enter")
        expect(self.page.get_by_label("Start from")).to_have_value("Half price")
        self.page.get_by_role("slider", name="rate").fill("-50")
        expect(self.tile("Difference")).to_have_text("−1,275,000,000,000,000,000.03")

    def test_the_cluster_page(self):
        self.page.get_by_role("button", name="Cluster").click()
        expect(self.tile("Nodes up")).to_have_text("1 of 1")
        expect(self.page.locator(".capture.committed")).to_have_count(2)


main()
