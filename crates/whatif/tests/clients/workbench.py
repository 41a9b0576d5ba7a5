"""The workbench's figures and actions, one at a time, in a real browser. The argument is the node's HTTP address."""

import codecs
import csv
import io
from datetime import UTC, datetime
from unittest import main

import pandas
import pyarrow
import pyarrow.parquet
from playwright.sync_api import expect
from spreadsheet import opened_in_a_spreadsheet
from workbench_case import Workbench

DOUBLED = "WHAT IF (UPDATE plans SET rate = rate * 2)"
HALVED = "WHAT IF (UPDATE plans SET rate = rate / 2)"
ALL = "1,700,000,000,000,000,000.04"


class Levers(Workbench):
    def test_a_slider_moves_the_answer_and_every_digit_reaches_the_table_and_the_csv(self):
        self.slide("rate", "-10")
        self.field("name").select_option("Basic")
        expect(self.field("The scenario")).to_contain_text("rate = rate * 0.90")
        expect(self.tile("Difference")).to_have_text("−150,000,000,000,000,000.00")
        self.click("Row by row")
        expect(self.page.locator(".table")).to_contain_text("900,000,000,000,000,000.009000")
        self.click("SQL")
        line = "Basic,2026-01-01,1000000000000000000.010000,900000000000000000.009000,-100000000000000000.001000,"
        self.assertIn(line, self.exported())

    def test_an_empty_cell_tells_why(self):
        self.click("why not?")
        expect(self.page.locator(".evidence")).to_contain_text("name = 'Plus' AND month = '2026-02-01'")
        expect(self.field("Why not")).to_contain_text("No relaxing")

    def test_a_link_brings_back_the_levers_and_neither_runs_nor_answers_typed_sql(self):
        self.slide("rate", "50")
        self.click("Any SQL")
        self.field("Statement").fill("UPDATE plans SET rate = rate * 2")
        self.click("Apply")
        self.click("Copy link")
        expect(self.button("Copied")).to_be_visible()
        link, sent = self.page.evaluate("sessionStorage.clear(), navigator.clipboard.readText()"), []
        self.page.goto("about:blank")
        self.page.on("request", lambda request: sent.append(request.post_data or ""))
        self.page.goto(link)
        expect(self.page.locator(".results")).to_contain_text("Apply statement 2 first")
        expect(self.page.locator(".touched")).to_have_text("2 rows")
        expect(self.page.locator(".tile")).to_have_count(0)
        self.assertNotIn("rate * 2", "".join(sent))
        self.click("Apply")
        expect(self.tile("Difference")).to_have_text("+3,400,000,000,000,000,000.08")

    def test_what_is_saved_is_what_the_screen_shows(self):
        self.click("Any SQL")
        self.field("Statement").fill("UPDATE plans SET rate = rate * 0.90")
        self.click("Apply")
        self.field("Statement").fill("UPDATE plans SET rate = rate * 0.75")
        expect(self.button("Save as…")).to_be_disabled()
        self.click("Apply")
        self.click("Save as…")
        self.enter("Name", 'a "<b>" cut')
        self.expect_text('Saved as a "<b>" cut')
        self.assertIn("0.75", self.ask("SELECT statements FROM whatif.scenarios WHERE name LIKE '%cut%'")[0][0])

    def test_saving_can_be_cancelled_and_its_refusal_hides_no_later_error(self):
        self.slide("rate", "10")
        self.click("Save as…")
        self.enter("Name", "plans")
        expect(self.page.get_by_role("alert")).to_be_in_viewport()
        self.click("Any SQL")
        self.field("Statement").press_sequentially("UPDATE plans SET rate = 1 / 0")
        self.click("Apply")
        expect(self.field("Statement 2").get_by_role("alert")).to_contain_text("22012")
        expect(self.page.locator(".results").get_by_role("alert")).to_be_in_viewport()
        expect(self.field("Name")).to_have_value("plans")
        self.field("Name").press("Escape")
        expect(self.field("Name")).to_have_count(0)

    def test_a_saved_scenario_can_be_built_on_and_outlasts_a_visit_to_another_tab(self):
        self.slide("rate", "-50")
        expect(self.tile("Difference")).to_have_text("−850,000,000,000,000,000.02")
        self.click("Save as…")
        self.enter("Name", "Half price")
        self.field("A saved scenario").select_option("Half price")
        self.click("Data")
        self.click("usage")
        expect(self.tile("Difference")).to_have_text("−1,275,000,000,000,000,000.03")

    def test_a_percentage_that_is_no_number_gets_no_answer(self):
        self.click("Sweep")
        self.enter("step", "0,5")
        expect(self.field("Sweep").get_by_role("alert")).to_be_visible()
        self.enter("rate, in percent", "2,5")
        self.expect_text("“2,5” in statement 1 is no percentage")
        expect(self.page.locator(".tile")).to_have_count(0)

    def test_the_baseline_follows_a_capture_that_is_replaced(self):
        sql = """CREATE OR REPLACE CAPTURE replaced AS SELECT name, sum(rate * {}) AS total FROM plans GROUP BY 1
          ALLOW (UPDATE plans SET rate BY (name))"""
        self.make(sql.format(100), "DROP CAPTURE replaced", "replaced")
        expect(self.tile("Baseline")).to_have_text("3.00")
        self.database.execute(sql.format(1000))
        self.slide("rate", "10")
        expect(self.tile("Difference")).to_have_text("+3.00")

    def test_a_lever_can_be_filtered_on_the_empty_text(self):
        sql = """CREATE TABLE goods AS SELECT * FROM (VALUES ('', 100.00), ('a', 900.00)) v (kind, price);
          CREATE CAPTURE worth AS SELECT sum(price) AS total FROM goods ALLOW (UPDATE goods SET price BY (kind))"""
        self.make(sql, "DROP CAPTURE worth; DROP TABLE goods", "worth")
        self.slide("price", "10")
        self.field("kind").select_option(index=1)
        expect(self.tile("Difference")).to_have_text("+10.00")

    def test_a_grid_of_differences_that_cancel_out_is_called_so(self):
        sql = """CREATE CAPTURE moved AS SELECT plan_id, -sum(seconds) AS profit FROM calls GROUP BY 1
          ALLOW (UPDATE calls SET plan_id)"""
        self.make(sql, "DROP CAPTURE moved", "moved")
        self.field("plan_id").select_option("2")
        self.expect_text("Change in profit")
        expect(self.tile("Difference")).to_have_text("0")
        expect(self.field("Sum of").locator("option")).to_have_text(["profit"])

    def test_a_capture_with_subtotals_or_averages_is_not_added_up(self):
        for name, figure, keys in [("rolled", "sum", "ROLLUP (1)"), ("mean", "avg", "1")]:
            query = f"SELECT name, {figure}(rate) AS figure FROM plans GROUP BY {keys}"
            self.make(f"CREATE CAPTURE {name} AS {query} ALLOW (UPDATE plans SET rate)", f"DROP CAPTURE {name}", name)
            self.slide("rate", "50")
            self.expect_text("No total of figure is shown")
            expect(self.page.locator(".table")).to_contain_text("0.015")
            expect(self.page.locator(".tile")).to_have_count(0)

    def test_the_first_rows_of_a_long_capture_are_those_of_the_whole_comparison_and_the_export_has_all(self):
        sql = """CREATE TABLE items AS SELECT nullif(n, 7) AS id, 1.00 AS fee FROM generate_series(1, 3000) n;
          CREATE CAPTURE listed AS SELECT * FROM items ALLOW (DELETE FROM items)"""
        self.make(sql, "DROP CAPTURE listed; DROP TABLE items", "listed")
        self.click("Any SQL")
        self.field("Statement").fill(scenario := "DELETE FROM items WHERE id % 2 = 0")
        self.click("Apply")
        self.click("Row by row")
        self.page.get_by_label("Match by id").check()
        self.expect_text("The first 2,000 rows")
        self.click("SQL")
        whole = self.ask(f"WHAT IF ({scenario}) COMPARE BY (id) SELECT * FROM listed")
        self.click("Copy SQL")
        expect(self.button("Copied")).to_be_visible()
        self.assertEqual(self.ask(self.page.evaluate("navigator.clipboard.readText()")), whole[:2000])
        exported = [(row[0], row[-1]) for row in list(csv.reader(io.StringIO(self.exported())))[1:]]
        self.assertEqual(exported, [(str(row[0] or ""), row[-1]) for row in whole])

    def offers(self):
        sql = """CREATE TABLE offers AS SELECT n AS id, 'a' AS family, 1.00 AS fee FROM generate_series(1, 400) n;
          CREATE TABLE clients AS SELECT n % 400 + 1 AS offer, n AS age FROM generate_series(1, 1000) n;
          CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM clients c JOIN offers o ON c.offer = o.id
          ALLOW (UPDATE clients SET offer BY (age); INSERT INTO offers)"""
        self.make(sql, "DROP CAPTURE fees; DROP TABLE offers, clients", "fees")

    def test_a_key_that_no_row_has_is_pointed_out_until_the_scenario_adds_it(self):
        self.offers()
        expect(self.field("offer")).to_have_attribute("type", "text")
        self.enter("offer", "500")
        self.expect_text("No row of offers has id 500")
        self.click("Add to offers")
        self.enter("id", "500")
        self.enter("fee", "2")
        expect(self.tile("Difference")).to_have_text("+1,000.00")
        expect(self.page.get_by_text("No row of")).to_have_count(0)

    def test_a_statement_that_changes_no_row_is_pointed_out_with_the_nearest_value(self):
        self.offers()
        self.click("Any SQL")
        self.field("Statement").fill("UPDATE clients SET offer = 1 WHERE age = 1200")
        self.click("Apply")
        self.expect_text("UPDATE clients changes no row; the nearest age to 1200 is 1000")

    def test_slow_typing_is_kept(self):
        self.offers()
        self.click("Add to offers")
        self.field("family").press_sequentially("prep")
        self.await_a_poll()
        self.page.keyboard.type("aid\n")
        expect(self.field("The scenario")).to_contain_text("'prepaid'")

    def test_clearing_leaves_no_filter_on_the_screen_that_the_answer_lacks(self):
        self.slide("rate", "-10")
        self.field("name").select_option("Plus")
        self.click("clear")
        self.click("Change plans rate")
        self.slide("rate", "-10")
        expect(self.field("name")).to_have_value("")
        expect(self.tile("Difference")).to_have_text("−170,000,000,000,000,000.00")

    def test_a_filter_on_a_figure_picks_the_same_rows_on_both_sides(self):
        sql = """CREATE TABLE dues AS SELECT n AS who, nullif(n % 2, 0) AS kind, n * 10.00 AS fee FROM generate_series(1, 20) n;
          CREATE CAPTURE bills AS SELECT who, kind, sum(fee) AS bill FROM dues GROUP BY 1, 2 ALLOW (UPDATE dues SET fee);
          CREATE CAPTURE banded AS SELECT fee > 50 AS is_large, fee::int AS bill, who FROM dues ALLOW (UPDATE dues SET fee);
          CREATE CAPTURE moving AS SELECT fee, sum(fee) AS bill FROM dues GROUP BY 1 ALLOW (UPDATE dues SET fee);
          CREATE CAPTURE ranked AS SELECT 'no. ' || rank() OVER (ORDER BY abs(fee - 52)) AS place, who, fee AS bill FROM dues
            ALLOW (UPDATE dues SET fee);
          CREATE CAPTURE nameless AS SELECT sum(fee) AS bill FROM dues GROUP BY who ALLOW (UPDATE dues SET fee)"""
        self.make(sql, "DROP CAPTURE bills, banded, moving, ranked, nameless; DROP TABLE dues", "bills")
        results = self.page.locator(".results")

        def cut_and_filter(limit="100.00"):
            self.slide("fee", "-50")
            results.get_by_label("Sum of").select_option("bill")
            results.get_by_label("Add a filter").select_option("bill")
            results.get_by_label("Operator").select_option("≤")
            results.get_by_label("bill", exact=True).select_option(limit)

        cut_and_filter()
        expect(self.tile("Difference")).to_have_text("−275.00")
        self.click("Winners and losers")
        expect(self.tile("Go down")).to_have_text("10")
        expect(self.tile("Go up")).to_have_text("0")
        self.click("Waterfall")
        self.expect_text("−275.00")
        self.click("banded")
        cut_and_filter("100")
        expect(self.tile("Difference")).to_have_text("−275")
        self.click("moving")
        cut_and_filter("200.00")
        self.expect_text("The scenario changes fee")
        self.click("banded")
        expect(self.tile("Difference")).to_have_text("−275")
        held = []
        self.page.route("**/api/sql", lambda it: held.append(it) if "AS trial" in it.request.post_data else it.fallback())
        self.slide("fee", "-20")
        expect(self.page.locator(".drawing").first).to_have_css("opacity", "0")
        held[-1].fulfill(json={"error": {"message": "out of reach"}})
        self.expect_text("out of reach")
        expect(self.page.locator(".tile")).to_have_count(0)
        self.page.unroute("**/api/sql")
        self.click("ranked")
        cut_and_filter()
        self.expect_text("The scenario changes place or who")
        self.click("nameless")
        cut_and_filter()
        self.expect_text("Of some rows with the same keys, not all meet bill <= 100.00")
        expect(self.page.locator(".tile")).to_have_count(0)

    def test_rows_that_a_views_own_scenarios_move_are_not_taken_for_lost(self):
        sql = """CREATE TABLE dues AS SELECT n AS who, n + 0.5 AS hours, n * 100 AS fee FROM generate_series(1, 4) n;
          CREATE CAPTURE moving AS SELECT who, hours, fee * 12 AS cents FROM dues ALLOW (UPDATE dues SET fee);
          CREATE CAPTURE steady AS SELECT who, hours, fee * 12.0 AS cents FROM dues ALLOW (UPDATE dues SET fee);
          CREATE SCENARIO dearer AS (UPDATE dues SET fee = fee * 1.1)"""
        self.make(sql, "DROP SCENARIO dearer; DROP CAPTURE moving, steady; DROP TABLE dues", "moving")
        results = self.page.locator(".results")
        for capture, shown in [("moving", ["cannot be followed"] * 3), ("steady", ["+720", "Met exactly", "+720"])]:
            self.click(capture)
            results.get_by_label("Sum of").select_option("cents")
            results.get_by_label("Add a filter").select_option("hours")
            results.get_by_label("Operator").select_option("≤")
            results.get_by_label("hours", exact=True).select_option("3.5")
            for view, text in zip(["Side by side", "Sweep", "Tornado"], shown, strict=True):
                self.click("Overview")
                expect(self.tile("Difference")).to_be_visible()
                self.click(view)
                expect(results).to_contain_text(text)
        self.database.execute("CREATE OR REPLACE SCENARIO dearer AS (UPDATE dues SET fee = fee + 1; UPDATE dues SET fee = fee - 1)")
        self.click("moving")
        self.click("Waterfall")
        self.field("A saved scenario").select_option("dearer")
        expect(results).to_contain_text("cannot be followed")

    def test_a_lever_keeps_showing_its_value_when_the_data_changes(self):
        sql = """CREATE TABLE cuts AS SELECT * FROM (VALUES (0.00), (0.10)) v (discount);
          CREATE CAPTURE given AS SELECT sum(discount) AS total FROM cuts ALLOW (UPDATE cuts SET discount)"""
        self.make(sql, "DROP CAPTURE given; DROP TABLE cuts", "given")
        self.enter("discount, exactly", "0.5")
        expect(self.tile("Difference")).to_have_text("+0.90")
        self.database.execute("UPDATE cuts SET discount = 0.02 WHERE discount = 0; REFRESH CAPTURE given")
        expect(self.tile("Difference")).to_have_text("+0.88")
        expect(self.field("discount, exactly")).to_have_value("0.5")
        self.enter("discount, exactly", "")
        self.enter("discount, in percent", "50")
        expect(self.tile("Difference")).to_have_text("+0.06")
        self.database.execute("UPDATE cuts SET discount = 0 WHERE discount = 0.02; REFRESH CAPTURE given")
        expect(self.tile("Difference")).to_have_text("+0.05")
        expect(self.field("discount, in percent")).to_have_value("+50%")

    def test_the_cluster_page(self):
        self.page.get_by_role("button", name="Cluster").click()
        expect(self.tile("Nodes up")).to_have_text("1 of 1")
        expect(self.page.locator(".capture.committed")).to_have_count(2)


class Drafts(Workbench):
    CAPTURE = """CREATE OR REPLACE CAPTURE takings AS SELECT shop, kind, sum(price + fee) AS total FROM wares GROUP BY 1, 2
      ALLOW (UPDATE wares SET {} BY (shop, kind); DELETE FROM wares BY (shop))"""

    def setUp(self):
        super().setUp()
        rows = "('east', 'a', 10.00, 1), ('east', 'b', 20.00, 2), ('west', 'a', 40.00, 4)"
        table = f"CREATE TABLE wares AS SELECT * FROM (VALUES {rows}) v (shop, kind, price, fee)"
        self.make(f"{table}; {self.CAPTURE.format('price, fee')}", "DROP CAPTURE takings; DROP TABLE wares", "takings")

    def test_an_export_of_cells_has_names_and_no_subtotals(self):
        self.slide("price", "10")
        expect(self.tile("Difference")).to_have_text("+7.00")
        self.click("SQL")
        self.assertEqual(
            self.exported().splitlines(),
            ["shop,kind,total: Baseline,total: Scenario,change: Scenario"]
            + ["east,a,11.00,12.0000,1.0000", "east,b,22.00,24.0000,2.0000", "west,a,44.00,48.0000,4.0000"],
        )

    def test_a_sheet_shows_the_captured_values_and_keeps_no_entry_for_another_column(self):
        self.click("Sheet for wares")
        self.enter("price of west", "50")
        self.database.execute("UPDATE wares SET price = 60.50 WHERE shop = 'west'")
        expect(self.field("Stale")).to_be_visible()
        expect(self.page.locator(".sheet td.quiet")).to_have_text(["10.00 to 20.00", "40.00"])
        self.database.execute("REFRESH CAPTURE takings")
        expect(self.page.locator(".sheet td.quiet")).to_have_text(["10.00 to 20.00", "60.50"])
        self.field("Set").select_option("fee")
        expect(self.field("fee of west")).to_have_value("")
        expect(self.tile("Difference")).to_have_text("0.00")

    def test_a_link_gives_its_senders_figures_and_keeps_later_edits(self):
        self.slide("price", "10")
        self.click("Copy link")
        expect(self.button("Copied")).to_be_visible()
        self.slide("price", "20")
        results = self.page.locator(".results")
        results.get_by_label("Add a filter").select_option("kind")
        results.get_by_label("kind", exact=True).select_option("b")
        expect(self.tile("Difference")).to_have_text("+4.00")
        self.page.goto(self.page.evaluate("navigator.clipboard.readText()"))
        expect(self.tile("Difference")).to_have_text("+7.00")
        expect(self.field("Statement 2").get_by_label("price, in percent")).to_have_value("+20%")

    def test_the_waterfall_has_the_lists_numbers_and_a_cell_names_what_removes_it(self):
        self.click("Remove wares")
        self.field("Statement 2").get_by_label("shop", exact=True).select_option("west")
        expect(self.tile("Difference")).to_have_text("−44.00")
        self.button("vanishes").first.click()
        expect(self.field("Why it vanishes")).to_contain_text("DELETE FROM wares")
        self.page.keyboard.press("Escape")
        self.click("Waterfall")
        expect(self.page.locator(".figures .number")).to_have_text(["2"])

    def test_a_sweep_takes_percent_signs_and_a_whole_number_is_said_to_be_rounded(self):
        self.slide("fee", "3")
        self.expect_text("fee holds whole numbers")
        self.click("Sweep")
        self.enter("from", "-20%")
        self.enter("to", "+20%")
        self.expect_text("Met exactly")
        expect(self.field("Sweep")).to_have_attribute("aria-busy", "false")
        expect(self.page.get_by_role("alert")).to_have_count(0)

    def test_a_scenario_that_was_built_on_is_saved_under_its_name(self):
        self.make("CREATE SCENARIO dearer AS (UPDATE wares SET fee = fee + 1;)", "DROP SCENARIO dearer", "takings")
        self.slide("price", "10")
        self.field("A saved scenario").select_option("dearer")
        self.click("Save as…")
        self.enter("Name", "dearer")
        self.expect_text("Saved as dearer")
        self.assertEqual(self.ask("SELECT sum(total) FROM dearer.takings"), [(87,)])
        expect(self.tile("Difference")).to_have_text("+10.00")

    def test_a_lever_outlasts_a_wider_class_and_is_not_left_out_in_silence(self):
        self.slide("price", "10")
        self.database.execute(self.CAPTURE.format("fee"))
        self.expect_text("Statement 1 is no longer declared")
        expect(self.page.locator(".tile")).to_have_count(0)
        self.database.execute(self.CAPTURE.format("fee, price"))
        expect(self.tile("Difference")).to_have_text("+7.00")

    def test_a_write_that_ends_after_its_page_was_left_is_reported(self):
        held = []
        self.page.route("**/api/sql", lambda it: held.append(it) if "UPDATE w" in it.request.post_data else it.fallback())
        self.run_sql("UPDATE wares SET fee = 0")
        self.click("Scenarios")
        while not held:
            self.page.wait_for_timeout(10)
        held[0].continue_()
        expect(self.page.get_by_text("What you left running has ended: UPDATE 3")).to_be_visible()

    def test_a_server_that_has_fallen_silent_is_not_called_healthy(self):
        expect(self.page.locator("nav")).to_contain_text("1 of 1 up")
        self.page.route("**/api/sql", lambda _: None)
        expect(self.page.locator("nav")).to_contain_text("unreachable")

    def test_a_user_who_has_only_the_capture_can_set_a_value_outright(self):
        self.make("CREATE USER guest PASSWORD 'secret'; GRANT SELECT ON takings TO guest", "DROP USER guest")
        self.page.evaluate("sessionStorage.clear(), sessionStorage.authorization = `Basic ${btoa('guest:secret')}`")
        self.page.reload()
        self.click("takings")
        self.enter("price, exactly", "0.5")
        expect(self.tile("Scenario")).to_have_text("8.5")
        self.enter("price, in percent", "10")
        expect(self.tile("Difference")).to_have_text("+7.00")
        expect(self.field("price, exactly")).to_have_value("")

    def test_a_filter_offers_a_value_that_only_the_scenario_makes(self):
        self.click("Any SQL")
        self.field("Statement").fill("UPDATE wares SET shop = 'north' WHERE kind = 'b'")
        self.click("Apply")
        results = self.page.locator(".results")
        results.get_by_label("Add a filter").select_option("shop")
        results.get_by_label("shop", exact=True).select_option("north")
        expect(self.tile("Scenario")).to_have_text("22.00")

    def test_trying_again_asks_again_for_all_that_has_failed(self):
        expect(self.tile("Baseline")).to_have_text("77.00")
        failure = {"error": {"message": "out of reach"}}
        self.page.route("**/api/sql", lambda it: it.fulfill(json=failure) if "1.10" in it.request.post_data else it.fallback())
        self.slide("price", "10")
        expect(self.field("Statement 1").get_by_role("alert")).to_have_text("out of reach")
        expect(self.button("Try again")).to_be_visible()
        self.page.unroute("**/api/sql")
        self.click("Try again")
        expect(self.page.get_by_role("alert")).to_have_count(0)

    def test_ticks_must_make_a_lever_and_stay_with_their_capture(self):
        self.addCleanup(self.database.execute, "DROP CAPTURE IF EXISTS fees")
        self.run_sql("SELECT sum(fee) FROM wares")
        self.click("Make a capture…")
        self.field("Pick by wares.shop").check()
        self.expect_text("Nothing of wares may change yet")
        self.field("Change wares.fee").check()
        self.enter("The capture's name", "fees")
        expect(self.tile("Baseline")).to_have_text("7")
        self.click("Data")
        if not self.field("New capture").count():
            self.click("Make a capture…")
        expect(self.field("Change wares.fee")).not_to_be_checked()

    def test_ids_are_not_added_up(self):
        self.run_sql(f"{DOUBLED} SELECT plan_id, name, rate FROM plans")
        expect(self.field("Sum of").locator("option")).to_have_text(["rate"])

    def test_no_loss_is_said_to_be_survived_while_copies_are_missing(self):
        damaged = "SELECT 3 AS nodes, 2 AS nodes_up, 9 AS under_replicated, 8 AS missing_copies, 1 AS losses_survived"
        self.page.route(
            "**/api/sql",
            lambda it: it.fallback(post_data={"sql": damaged} if "whatif.health" in it.request.post_data else None),
        )
        self.page.reload()
        self.page.get_by_role("button", name="Cluster").click()
        expect(self.tile("Nodes up")).to_have_text("2 of 3")
        expect(self.tile("Losses survived")).to_have_text("unknown")


class Typed(Workbench):
    def test_the_keys_are_those_of_the_query(self):
        for query, says in [
            ("SELECT name, revenue, 1 AS calls FROM usage", "cannot be matched"),
            ("SELECT sum(revenue), extract(month FROM month) FROM usage GROUP BY 2", "matched by extract"),
            ("SELECT name, extract(year FROM month), sum(revenue) FROM usage GROUP BY 1, 2", "by name, extract"),
        ]:
            self.run_sql(f"{DOUBLED} {query}")
            expect(self.tile("Difference")).to_have_text(f"+{ALL}")
            self.expect_text(says)

    def test_subtotals_are_not_added_to_their_groups(self):
        self.run_sql(f"{DOUBLED} SELECT name, sum(revenue) FROM usage GROUP BY ROLLUP (name)")
        expect(self.tile("Baseline")).to_have_text(ALL)
        self.run_sql(f"{DOUBLED} SELECT nullif(name, 'Plus'), sum(revenue) FROM usage GROUP BY ROLLUP (1)")
        self.expect_text("No total of sum is shown, because some rows are subtotals")
        expect(self.page.locator(".tile")).to_have_count(0)

    def test_a_key_with_a_fraction_beside_an_integer_key(self):
        rows = "plans, (VALUES (0.1, 1), (0.2, 2)) v (discount, n)"
        self.run_sql(f"{DOUBLED} SELECT discount, n, sum(rate) FROM {rows} GROUP BY 1, 2")
        expect(self.tile("Difference")).to_have_text("+0.06")

    def test_a_tables_rows_are_matched_by_the_id_that_is_ticked(self):
        self.run_sql(f"{DOUBLED} SELECT plan_id, rate FROM plans")
        self.expect_text("cannot be matched")
        self.page.get_by_label("Match by plan_id").check()
        expect(self.page.locator(".table")).to_contain_text("20.0200000.0400000.020000changed")

    def test_figures_are_what_they_are_called(self):
        self.run_sql(f"{HALVED} SELECT -(SELECT rate FROM plans WHERE name = 'Basic') AS profit")
        self.expect_text("+50.00%")
        self.run_sql(f"{HALVED} SELECT sum(rate) FROM plans WHERE false")
        expect(self.tile("Scenario")).to_have_text("none")

    def test_a_float_is_a_measure(self):
        self.run_sql(f"{HALVED} SELECT name, (rate / 1000000)::float8 AS tiny FROM plans WHERE name = 'Basic'")
        self.expect_text("−50.00%")
        expect(self.tile("Difference")).to_have_text("−0.000000005")

    def test_a_figure_before_an_integer_key_is_a_measure(self):
        rows = "plans, (VALUES (100), (200)) v (year)"
        self.run_sql(f"{DOUBLED} SELECT name, sum(rate * year) AS revenue, year FROM {rows} GROUP BY 1, 3")
        expect(self.tile("Difference")).to_have_text("+9.00")

    def test_an_integer_figure_after_a_key_with_a_fraction_is_a_measure(self):
        rows = "plans, (VALUES (0.1, 1000), (0.2, 3000)) v (discount, n)"
        self.run_sql(f"{DOUBLED} SELECT discount, max(rate * n)::integer FROM {rows} GROUP BY 1 ORDER BY 1")
        expect(self.page.locator(".tabulator-cell")).to_have_text("0.1 20 40 20 changed 0.2 60 120 60 changed".split())
        self.run_sql(f"{DOUBLED} SELECT discount, sum(rate * n)::integer FROM {rows} GROUP BY 1")
        self.expect_text("+100.00%")

    def test_a_run_that_counts_on_a_later_one_is_refused(self):
        self.make("CREATE TABLE kept AS SELECT 1 AS n; CREATE ROLE nobody", "DROP TABLE kept; DROP ROLE nobody")
        for sql, says in [
            ("BEGIN", "a transaction"),
            ("SET ROLE nobody", "a setting or a role"),
            ("CREATE TEMP TABLE kept AS SELECT 2 AS n", "a temporary table"),
            ("DELETE FROM kept; SELECT set_config('search_path', 'other', false)", "a setting or a role"),
            ("BEGIN; CREATE TEMP VIEW v AS SELECT 1; COMMIT", "a temporary table or view"),
        ]:
            self.run_sql(sql)
            expect(self.page.get_by_role("alert")).to_contain_text(says)
        self.assertEqual(self.ask("TABLE kept"), [(1,)])
        self.run_sql("SET LOCAL undeclared = refuse; CREATE TEMP TABLE t AS SELECT 7; TABLE t; DROP TABLE t")
        expect(self.page.locator(".tabulator-cell")).to_have_text("7")
        self.run_sql("BEGIN; UPDATE kept SET n = 2; DELETE FROM kept WHERE n = 1; ROLLBACK")
        self.expect_text("BEGIN, UPDATE 1, DELETE 0, ROLLBACK")

    def test_errors_have_hints(self):
        self.run_sql("SET undeclared = 'refuse'; WHAT IF (DELETE FROM plans) SELECT * FROM usage")
        expect(self.page.get_by_role("alert")).to_contain_text("WI001")
        expect(self.page.locator(".hint")).to_be_in_viewport()

    def test_text_stays_text_in_the_page_and_in_a_spreadsheet(self):
        self.run_sql("""SELECT '<img src=nowhere>' AS "<b>", '=1+1' AS "@a", -1.5 AS n, '' AS empty, NULL AS none""")
        expect(self.page.locator(".table")).to_contain_text("<b>@anemptynone<img src=nowhere>=1+1")
        self.assertEqual(self.exported(), "<b>,'@a,n,empty,none\n<img src=nowhere>,'=1+1,-1.5,\"\",\n")

    def test_a_real_spreadsheet_shows_an_exports_texts_and_figures(self):
        kept = ["Zürich 東京", "a;=1+1", "a\t=1+1", "a,=1+1", "a\n=1+1", 'a";=1+1;"', "north; east"]
        marked = ["=1+1", "+1", "-1+1", "@SUM(1;1)"]
        rows = ", ".join(f"('{text}', -{place}.5)" for place, text in enumerate(kept + marked))
        self.run_sql(f'SELECT * FROM (VALUES {rows}) v ("name;=1+1", figure) ORDER BY 2 DESC')
        self.expect_text("north; east")
        file = self.exported_file()
        shown = [[text, -place - 0.5] for place, text in enumerate(kept + [f"'{text}" for text in marked])]
        self.assertEqual(opened_in_a_spreadsheet(file), [["name;=1+1", "figure"], *shown])
        self.assertTrue(file.startswith(codecs.BOM_UTF8), "Excel takes a file without the mark for the system's code page")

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
            ("SELECT sum(revenue) FROM usage", ALL),
        ]:
            self.run_sql(f"{doubled} {query}")
            expect(self.tile("Baseline")).to_have_text(baseline)
            expect(self.tile("Difference")).to_have_text(f"+{baseline}")
            expect(self.button("why not?")).to_have_count(0)

    def test_a_double_click_runs_once_even_if_the_statement_has_ended_in_between(self):
        self.make("CREATE TABLE once (n integer)", "DROP TABLE once")
        self.run_sql("INSERT INTO once VALUES (1)")
        self.expect_text("INSERT 0 1")
        self.page.mouse.down(click_count=2)
        self.page.mouse.up(click_count=2)
        self.field("SQL").fill("INSERT INTO once VALUES (10)")
        self.button("Run").dblclick()
        self.run_sql("SELECT sum(n) FROM once")
        expect(self.page.locator(".tabulator-cell")).to_have_text("11")

    def test_a_long_result_draws_only_what_is_in_view_and_stays_where_it_was_scrolled(self):
        self.run_sql("SELECT n FROM generate_series(1, 50000) n ORDER BY 1")
        expect(self.page.locator(".tabulator-cell").first).to_have_text("1")
        self.page.locator(".tabulator-tableholder").evaluate("rows => rows.scrollTop = 3000")
        self.await_a_poll()
        self.assertGreater(self.page.locator(".tabulator-tableholder").evaluate("rows => rows.scrollTop"), 2000)
        self.assertLess(self.page.locator(".tabulator-row").count(), 200)
        self.assertEqual(len(list(csv.reader(io.StringIO(self.exported())))), 50_001)

    def test_a_statement_can_be_cancelled(self):
        self.run_sql("SELECT max(md5((a + b)::text)) FROM generate_series(1, 99999) a, generate_series(1, 99999) b")
        running = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT max(md5%'"
        while not self.ask(running):
            expect(self.button("Cancel")).to_be_visible()
        self.click("Cancel")
        expect(self.page.get_by_role("alert")).to_contain_text("Cancelled")
        self.page.get_by_role("button", name="Cluster").click()
        expect(self.field("Running statements")).to_contain_text("Nothing is running")


class Files(Workbench):
    def offer(self, name, content):
        self.addCleanup(self.database.execute, f"DROP TABLE IF EXISTS {name.split('.')[0]}")
        self.click("Data")
        self.field("File").set_input_files({"name": name, "mimeType": "text/plain", "buffer": content})

    def load(self, name, content):
        self.offer(name, content)
        self.click("Load")

    def test_a_csv_file_is_loaded_as_a_spreadsheet_shows_it(self):
        files = [
            (
                'sku,item,price\n1,Monitor 24",199.00\n2,Robert "Bob" Smith,5\n3,Monitor 27",299.00\n4,"",\n',
                ['1|Monitor 24"|199.00', '2|Robert "Bob" Smith|5', '3|Monitor 27"|299.00', "4||None"],
            ),
            ('name,rate\na,0.5\n"Best" plan,0.7\nc,0.049\n', ['"Best" plan|0.7', "a|0.5", "c|0.049"]),
            ('name,rate\r\na,0.5\r\n"b\r\n""",0.7\nc,0.049\rd,0.125', ["a|0.5", 'b\r\n"|0.7', "c|0.049", "d|0.125"]),
            ("Ort;Kunden;Preis\nNord;1.250;9,90\n;;\nSüd;980;12,50\n", ["Nord|1250|9.90", "Süd|980|12.50"]),
            ("Ort;Kunden\nNord;1.250\nSüd;980\n", ["Nord|1.250", "Süd|980"]),
            ("a;b;c\n1.250;0.5;x\n2;1;y\n", ["1.250|0.5|x", "2|1|y"]),
            ("sep=;\nProdukt;Preis, netto\nTee;2,50\n", ["Tee|2.50"]),
            ("Price €,Price $\n1.250,2\n3,4\n", ["1.250|2", "3|4"]),
            ("\nn\n1\n\n2\n", ["1", "2", "None"]),
            ("slot,n\n2026-03-01 10:00-11:00,1\n", ["2026-03-01 10:00-11:00|1"]),
            ('a,b\n"""x\\"" y",1\n', ['"x\\" y|1']),
            ("b,a b,a_b\n1,2,3\n", ["1|2|3"]),
        ]
        for number, (content, rows) in enumerate(files):
            self.load(f"sheet{number}.csv", content.encode())
            expect(self.field("Upload")).to_contain_text(f"sheet{number}.csv")
            self.expect_text(f"Loaded {len(rows)} row")
            self.assertEqual(sorted("|".join(map(str, row)) for row in self.ask(f"TABLE sheet{number}")), rows)
            self.click("Close")

    def test_a_column_that_is_made_a_text_keeps_its_dots(self):
        self.offer("parts.csv", b"code;price\n100.200.300;1,50\n1.200;2\n")
        statements = self.field("The table's statements")
        expect(statements).to_contain_text("code numeric")
        statements.fill(statements.inner_text().replace("code numeric", "code text"))
        self.click("Load")
        self.expect_text("Loaded 2 rows")
        self.assertEqual(self.ask("SELECT code, price::text FROM parts ORDER BY 2"), [("100.200.300", "1.50"), ("1.200", "2")])

    def test_a_csv_file_that_cannot_be_read_for_certain_names_the_cause(self):
        for content, says in [
            (b"Produkt;Preis, netto\nTee;2,50\n", "by commas or by semicolons"),
            (b"a,b\n1,2\n3,4,5\n", "number of fields in line 3"),
            (b"", "The file is empty"),
            (codecs.BOM_UTF8, "The file is empty"),
            (b"\r\n\r\n\r\n", "The file is empty"),
            (b"Prices,,\nplan,fee,units\na,1,2\n", "title"),
            (b'a,b\n1,"open\n2,x\n', "Quote Not Closed"),
            (b'sku,item,price\n1,"TV 55\\"",100\n2,"TV 65\\"",200\n', "backslash before a quote"),
            (b'sku,item,price\n1,"TV 55"",100\n2,"TV 65"",200\n', "quote that is not doubled"),
            ("a,b\n1,Süd\n".encode("cp1252"), "not in UTF-8"),
        ]:
            self.offer("unclear.csv", content)
            expect(self.page.get_by_role("alert")).to_contain_text(says)
            expect(self.page.get_by_role("alert")).not_to_contain_text("CSV_")
            expect(self.button("Load")).to_have_count(0)

    def test_a_cut_of_uploaded_prices_is_not_rounded_away(self) -> None:
        self.load("priced.csv", b"plan,price\na,1.5\nb,0.5\nc,2.5\n")
        self.expect_text("Loaded 3 rows")
        capture = "CREATE CAPTURE summed AS SELECT sum(price) AS total FROM priced ALLOW (UPDATE priced SET price)"
        self.make(capture, "DROP CAPTURE summed", "summed")
        self.slide("price", "-10")
        self.expect_text("−10.00% of the baseline")
        expect(self.page.get_by_text("is rounded")).to_have_count(0)

    def test_a_first_line_is_a_row_as_it_is_once_header_is_taken_out(self) -> None:
        for number, options in enumerate(["FORMAT csv", "FORMAT csv, HEADER false", "FORMAT csv /* , HEADER */"]):
            self.offer(f"bare{number}.csv", "sep=;\nSüd & Co;-500;1.250,5\nNord;20;0,5\n".encode())
            self.expect_text("The first line has the value -500")
            statements = self.field("The table's statements")
            statements.fill(statements.inner_text().replace("FORMAT csv, HEADER", options))
            self.click("Load")
            self.expect_text("Loaded 2 rows")
            rows = self.ask(f"TABLE bare{number} ORDER BY 2")
            self.assertEqual(rows, [("Süd & Co", -500, 1250.5), ("Nord", 20, 0.5)])
            self.click("Close")

    def test_amounts_that_became_text_and_a_line_of_totals_are_told_of_as_text(self) -> None:
        self.offer("told.csv", b"plan,fee,units\na,9.90,1\nb,*/ <img src=nowhere>,2\nc,1,5\nTotal,,8\n")
        self.expect_text("The column fee is text because of the value “*/ <img src=nowhere>”")
        self.click("Load")
        expect(self.page.get_by_role("alert")).to_contain_text("row 4 is a total")
        statements = self.field("The table's statements")
        statements.fill(statements.inner_text().replace(", INFER", ""))
        self.click("Load")
        self.expect_text("if it is a total, it doubles every sum")

    def test_a_parquet_file_of_pandas_keeps_its_index_and_its_instants(self):
        instant = datetime(2026, 10, 25, 1, 10, tzinfo=UTC)
        frame = pandas.DataFrame({"at": pandas.Timestamp(instant).tz_convert("Europe/Paris")}, pandas.RangeIndex(1, 3, name="id"))
        self.load("framed.parquet", frame.to_parquet(flavor="spark"))
        self.expect_text("Loaded 2 rows")
        self.assertEqual(self.ask("SELECT id, at FROM framed ORDER BY 1"), [(1, instant), (2, instant)])
        frame.attrs["mean"] = float("nan")
        self.load("noted.parquet", frame[:1].to_parquet())
        self.expect_text("Loaded 1 row")

    def test_a_csv_file_as_a_spreadsheet_saves_it(self):
        self.load("saved.csv", '\ufeff"Plan name";Fee;Since\r\n"a\'); b";1.50;01/04/2026\r\nÅ;;\r\n'.encode())
        self.expect_text("Loaded 2 rows")
        rows = self.ask("SELECT plan_name, (fee * 2)::text, since FROM saved ORDER BY 2")
        self.assertEqual(rows, [("a'); b", "3.00", "01/04/2026"), ("Å", None, None)])

    def test_a_damaged_parquet_file_loads_nothing(self):
        file = io.BytesIO()
        table = pyarrow.table({"Plan name": ["prepaid"]})
        pyarrow.parquet.write_table(table, file, compression="none", write_page_checksum=True)
        self.load("damaged.parquet", file.getvalue().replace(b"prepaid", b"prepaix"))
        expect(self.page.get_by_role("alert")).to_contain_text("22P04")
        self.load("damaged.parquet", file.getvalue())
        self.expect_text("Loaded 1 row")


main()
