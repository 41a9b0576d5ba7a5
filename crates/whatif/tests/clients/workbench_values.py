"""The workbench shows, stores and applies the values that were meant: with keys all called `id`, `char(n)`, arrays and bare files."""

from unittest import main

from playwright.sync_api import expect
from workbench_case import Workbench

TABLES = """
CREATE TABLE tariffs (id integer PRIMARY KEY, label text, code char(3), fee numeric, steps numeric[]);
CREATE TABLE regions (id integer PRIMARY KEY, label text);
CREATE TABLE people (id integer PRIMARY KEY, tariff integer {0}, region integer {1}, fee integer);
INSERT INTO tariffs VALUES (1, 'Basic', 'AB', 10, '{{1.5,0.5,2.5}}'), (2, 'Plus', 'CDE', 20, '{{12345.5,2}}');
INSERT INTO regions VALUES (1, 'North'), (2, 'South'), (3, 'West');
INSERT INTO people VALUES (1, 1, 1, 5), (2, 2, 1, 6), (3, 2, 2, 7), (4, NULL, 3, 8);
CREATE CAPTURE fees AS SELECT r.label, sum(t.fee) AS total, sum(p.fee) AS own
FROM people p JOIN tariffs t ON p.tariff = t.id JOIN regions AS r ON r.id = p.region GROUP BY 1
ALLOW (UPDATE tariffs SET fee BY (code); UPDATE people SET region, tariff, fee BY (id))"""
UNDO = "DROP CAPTURE IF EXISTS fees; DROP TABLE IF EXISTS people, tariffs, regions"


class Levers(Workbench):
    def open(self, *references: str) -> None:
        self.database.execute(UNDO)
        self.make(TABLES.format(*references or ["", ""]), UNDO, "fees")
        expect(self.tile("Baseline")).to_have_text("50")

    def paste(self, text: str) -> None:
        self.page.evaluate("text => navigator.clipboard.writeText(text)", text)
        self.field("Paste a sheet").press("Control+V")

    def test_a_key_lists_the_rows_of_the_table_that_it_refers_to(self) -> None:
        for references in [("REFERENCES tariffs", "REFERENCES regions"), ()]:
            self.open(*references)
            self.click("Change people region, tariff, fee")
            step = self.field("Statement 2")
            step.get_by_label("Add a filter").select_option("id")
            for label, options in [
                ("region", ["as is", "1 · North", "2 · South", "3 · West"]),
                ("tariff", ["as is", "1 · Basic", "2 · Plus"]),
                ("id", ["any", "1", "2", "3", "4"]),
            ]:
                expect(step.get_by_label(label, exact=True).locator("option")).to_have_text(options)
            expect(step.get_by_role("slider", name="fee")).to_be_visible()
            self.click("clear")
            self.click("Change tariffs fee")

    def test_a_sheet_finds_padded_keys_and_takes_no_key_twice(self) -> None:
        self.open()
        self.click("Sheet for tariffs")
        self.enter("fee of AB", "100")
        self.enter("fee of CDE", "100")
        expect(self.tile("Scenario")).to_have_text("300")
        self.paste("AB\t1\nCDE\t2\nAB\t3\n")
        self.expect_text("Nothing was pasted, since code AB has more than one value")
        self.paste("AB\t1\nCDE\t2\n")
        expect(self.tile("Scenario")).to_have_text("5")

    def test_a_sheet_says_where_its_keys_stop(self) -> None:
        self.open()
        self.database.execute("INSERT INTO tariffs SELECT n, 'more', n, 1 FROM generate_series(100, 999) n; REFRESH CAPTURE fees")
        self.click("Sheet for tariffs")
        self.expect_text("Only the first 300 keys are listed")

    def test_a_box_follows_its_slider_after_typing_that_changed_nothing(self) -> None:
        self.open()
        box = self.field("fee, in percent")
        self.enter("fee, in percent", "-10")
        expect(box).to_have_value("−10%")
        box.press("1")
        box.press("Backspace")
        self.slide("fee", "33")
        expect(box).to_have_value("+33%")

    def test_an_array_is_shown_whole(self) -> None:
        self.open()
        for scenario in ("", "WHAT IF (UPDATE tariffs SET fee = 1) "):
            self.run_sql(f"{scenario}SELECT steps, fee FROM tariffs")
            self.expect_text("{1.5,0.5,2.5}")
            self.expect_text("{12345.5,2}")


class Uploads(Workbench):
    def offer(self, content: str) -> None:
        self.addCleanup(self.database.execute, "DROP TABLE IF EXISTS bare, other")
        self.click("Data")
        self.field("File").set_input_files({"name": "bare.csv", "mimeType": "text/plain", "buffer": content.encode()})

    def load_with(self, old: str, new: str, rows: int) -> None:
        statements = self.field("The table's statements")
        statements.fill(statements.inner_text().replace(old, new))
        self.click("Load")
        self.expect_text(f"Loaded {rows} rows")

    def test_a_first_line_of_texts_is_asked_about(self) -> None:
        self.offer("C-1001,Gold\nC-1002,Silver\n")
        self.expect_text("“C-1001”, is taken for the header")

    def test_a_first_line_that_becomes_a_row_counts_for_the_types(self) -> None:
        self.offer("01067,1.5\n10115,2\n")
        self.load_with("HEADER, ", "", 2)
        self.assertEqual(self.ask("TABLE bare ORDER BY 2"), [("01067", 1.5), ("10115", 2)])

    def test_codes_with_dots_stay_text(self) -> None:
        self.offer("code;price\n100.200.300;1,50\n100.200.400;2\n")
        self.load_with("", "", 2)
        self.assertEqual(self.ask("TABLE bare ORDER BY 2"), [("100.200.300", 1.5), ("100.200.400", 2)])

    def test_a_total_above_a_footnote_loads_nothing(self) -> None:
        self.offer("plan,fee\na,9.90\nb,40\nTotal,49.90\nPrices in euros,\n")
        self.click("Load")
        expect(self.page.get_by_role("alert")).to_contain_text("is a total")
        self.assertEqual(self.ask("SELECT name FROM whatif.tables WHERE name = 'bare'"), [])

    def test_a_renamed_table_gets_the_rows(self) -> None:
        for name in ("bare", "other"):
            self.offer("plan,fee\na,1\nb,2\n")
            self.load_with("TABLE bare", f"TABLE {name}", 2)
            self.click("Close")
        self.assertEqual(self.ask("SELECT (SELECT count(*) FROM bare), count(*) FROM other"), [(2, 2)])


main()
