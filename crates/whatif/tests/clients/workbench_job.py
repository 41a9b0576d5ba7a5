"""An analyst's whole job in a real browser, from an empty node. The argument is the node's HTTP address.

Each figure on the page is held to the same question, asked of the tables and not of the capture, over PostgreSQL's protocol.
If `WHATIF_SCREENS` names a folder, a picture of each screen is left there.
"""

import csv
import os
import random
import re
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
from browser import WAIT_MS, opened, tile
from playwright.sync_api import expect

ADDRESS = f"http://{sys.argv[1]}/"

# A water company's meters. Nothing was read in Fenwick in March, but for estimates, which are not billed.
TARIFFS = [(1, "business", "2.3150"), (2, "family", "1.6420"), (5, "farm", "0.9875"), (9, "o'dd, social", "1.1000")]
TOWNS = ["Ashby", "Brindle", "Corfe", "Dunmore", "Elstow", "Fenwick"]
JOINED = "readings JOIN meters USING (meter_id) JOIN tariffs USING (tariff_id) WHERE NOT estimated"
QUERY = f"SELECT meter_id, town, month, sum(volume * price) AS bill\nFROM {JOINED}\nGROUP BY 1, 2, 3"
CUT = "UPDATE tariffs SET price = price * 0.90 WHERE tariff = 'business'"
RISE = "UPDATE tariffs SET price = price * 1.05 WHERE tariff = 'family'"
MOVE = "UPDATE meters SET tariff_id = 5 WHERE town = 'Corfe'"
SPRING = [CUT, RISE, MOVE]


def write_files(folder):
    draw = random.Random(7)
    meters = [(n, draw.choice(TARIFFS)[0], draw.choice(TOWNS), f"0{n:04}") for n in range(1, 401)]
    for name, header, rows, delimiter in [
        ("tariffs", ["tariff_id", "tariff", "price"], TARIFFS, ","),
        ("meters", ["Meter ID", "tariff_id", "town", "postcode"], meters, ";"),
    ]:
        with open(folder / f"{name}.csv", "w", newline="") as file:
            csv.writer(file, delimiter=delimiter).writerows([header, *rows])
    readings = [
        {
            "meter_id": meter,
            "month": date(2026, month, 1),
            "volume": Decimal(int(draw.lognormvariate(9 + month / 9, 0.5))).scaleb(-3),
            "estimated": (town, month) == ("Fenwick", 3),
        }
        for meter, _, town, _ in meters
        for month in range(1, 9)
    ]
    table = pyarrow.Table.from_pylist(readings)
    pyarrow.parquet.write_table(table, folder / "readings.parquet", row_group_size=1000)
    awkward = {
        "wide": [Decimal("-12345678901234567890.123456789"), Decimal("0.000000001"), None],
        "large": [2**63 - 1, -(2**63), None],
        "moment": [datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(2026, 1, 2, 3, 4, 5, 6), None],
        "words": ['a "b",\nc', "", None],
    }
    pyarrow.parquet.write_table(pyarrow.table(awkward), folder / "awkward.parquet", compression="zstd")
    return readings, list(zip(*awkward.values(), strict=True))


def ask(sql, scenario=()):
    return database.execute(f"WHAT IF ({'; '.join(scenario)}) {sql}" if scenario else sql).fetchall()


def bills(keys, scenario=(), condition="true"):
    return {
        row[:-1]: row[-1]
        for row in ask(f"SELECT {keys}, sum(volume * price) FROM {JOINED} AND {condition} GROUP BY {keys}", scenario)
    }


def total(scenario=(), condition="true"):
    return ask(f"SELECT sum(volume * price) FROM {JOINED} AND {condition}", scenario)[0][0]


def amount(number):
    return f"{number.quantize(Decimal('0.01'), ROUND_HALF_UP):,}".replace("-", "−")


def change(number):
    return ("+" if number > 0 else "") + amount(number)


def click(name, within=None):
    (within or page).get_by_role("button", name=name, exact=True).click()


def labelled(name, within=None):
    return (within or page).get_by_label(name, exact=True)


def enter(field, text):
    field.fill(text)
    field.press("Enter")


def expect_tile(label, text):
    expect(tile(page, label)).to_have_text(text)


def expect_figures(within, rows):
    expect(within.locator(":is(tbody, tfoot) :is(th, td)")).to_have_text([cell for row in rows for cell in row])


def expect_scenario(scenario):
    expect_tile("Scenario", amount(total(scenario)))
    expect_tile("Difference", change(total(scenario) - total()))


def copied(button, within=None):
    page.evaluate("navigator.clipboard.writeText('')")
    click(button, within)
    while not (text := page.evaluate("navigator.clipboard.readText()")):
        page.wait_for_timeout(20)
    return text


def statement_of(view):
    """What the analyst gets by copying the view's statement."""
    expect(view).to_have_attribute("aria-busy", "false")
    click("SQL", view)
    sql = copied("Copy SQL", view)
    click("SQL", view)
    return sql


def screen(name):
    if folder := os.environ.get("WHATIF_SCREENS"):
        page.wait_for_timeout(700)
        page.screenshot(path=Path(folder) / f"{name}.png")


def load_files(folder):
    readings, awkward = write_files(folder)
    expect(page.get_by_text("There is no data yet")).to_be_visible()
    screen("empty")
    for name, rows in [
        ("tariffs.csv", "4"),
        ("meters.csv", "400"),
        ("readings.parquet", "3,200"),
        ("awkward.parquet", "3"),
    ]:
        labelled("File").set_input_files(folder / name)
        expect(labelled("The table's statements")).to_contain_text(f"CREATE TABLE {name.split('.')[0]}")
        screen("upload")
        click("Load")
        expect(labelled("Upload")).to_contain_text(f"Loaded {rows} rows")
    assert ask("SELECT * FROM tariffs ORDER BY 1") == [(key, name, Decimal(price)) for key, name, price in TARIFFS]
    assert ask("SELECT postcode FROM meters WHERE meter_id = 7") == [("00007",)]
    assert ask("SELECT * FROM readings ORDER BY 1, 2") == [tuple(row.values()) for row in readings]
    assert ask("SELECT * FROM awkward ORDER BY 1") == awkward

    labelled("File").set_input_files(folder / "tariffs.csv")
    click("Load")
    expect(labelled("Upload").get_by_role("alert")).to_contain_text("42P07")
    click("Close")


def write_sql():
    labelled("Tables").get_by_text("meters").click()
    expect(labelled("Tables").get_by_text("postcode")).to_be_visible()
    editor = labelled("SQL")
    editor.press_sequentially("SELECT wide, '<img src=nowhere>' AS \"<b>\", nothing FROM awk")
    page.get_by_role("option", name="awkward").click()
    editor.press("Control+Enter")
    expect(page.get_by_role("alert")).to_contain_text("42703")
    expect(page.locator(".cm-lintRange-error")).to_have_text("nothing")
    editor.fill(editor.inner_text().replace(", nothing", ""))
    editor.press("Control+Enter")
    expect(labelled("Result")).to_contain_text("−12,345,678,901,234,567,890.123456789<img src=nowhere>")
    screen("editor")
    with page.expect_download() as download:
        click("Export CSV")
    assert "-12345678901234567890.123456789," in download.value.path().read_text()


def make_a_capture():
    labelled("SQL").fill(QUERY)
    click("Make a capture…")
    for tick in [
        "Change tariffs.price",
        "Change meters.tariff_id",
        "Pick by meters.town",
        "Remove meters",
        "Explain missing rows",
    ]:
        labelled(tick).check()
    allow = "UPDATE tariffs SET price; UPDATE meters SET tariff_id BY (town); DELETE FROM meters BY (town); WHY NOT"
    estimate = ask(f"EXPLAIN CREATE CAPTURE bills AS {QUERY} ALLOW ({allow})")
    expect(labelled("Estimated cost").locator(":is(tbody, tfoot) td:nth-child(2)")).to_have_text(
        [f"{row[1]:,}" for row in estimate]
    )
    labelled("The capture's name").fill("bills")
    screen("new-capture")
    click("Capture")
    expect_tile("Baseline", amount(total()))


def build_a_scenario():
    first, second, third = (labelled(f"Statement {number}") for number in (1, 2, 3))
    labelled("tariff", first).select_option("business")
    for _ in range(10):
        first.get_by_role("slider").press("ArrowLeft")
    expect_scenario([CUT])
    click("Change tariffs price")
    labelled("tariff", second).select_option("family")
    enter(labelled("price, in percent", second), "+5")
    click("Change meters tariff_id")
    expect(labelled("tariff_id", third).locator("option")).to_have_text(
        ["as is", *(f"{key} · {name}" for key, name, _ in TARIFFS)]
    )
    labelled("town", third).select_option("Corfe")
    labelled("tariff_id", third).select_option("5")
    expect_scenario(SPRING)
    [(moved,)] = ask("SELECT count(*) FROM meters WHERE town = 'Corfe'")
    expect(page.locator(".touched")).to_have_text(["1 row", "1 row", f"{moved} rows"])

    before, after = bills("town, month"), bills("town, month", SPRING)
    months = sorted({month for _, month in before})

    def moved_by(town=None, month=None):
        cells = [key for key in before if town in (None, key[0]) and month in (None, key[1])]
        return change(sum(after[key] - before[key] for key in cells)) if cells else "why not?"

    overview = labelled("Baseline and scenario").first
    expect_figures(
        overview, [[town or "Total", *(moved_by(town, month) for month in [*months, None])] for town in [*TOWNS, None]]
    )
    assert total(SPRING) in ask(statement_of(overview))[0]
    screen("overview")

    labelled("Rows").select_option("meter_id")
    labelled("Columns").select_option("")
    before, after = bills("meter_id"), bills("meter_id", SPRING)
    first_meters = [[str(meter), change(after[(meter,)] - before[(meter,)])] for meter in range(1, 51)]
    expect_figures(overview, [*first_meters, ["Total", change(total(SPRING) - total())]])
    expect(overview).to_contain_text("Only the first keys")
    labelled("Rows").select_option("town")
    labelled("Columns").select_option("month")
    expect(page.get_by_role("button", name="why not?")).to_have_count(1)


def look_behind_cells():
    click("why not?")
    expect(labelled("Why not")).to_contain_text("It would be there without NOT estimated")
    screen("why-not")
    page.keyboard.press("Escape")
    page.locator(".grid tbody button").first.click()
    view = labelled("Records that fed it")
    fed = ask("SELECT r.* FROM readings r JOIN meters USING (meter_id) WHERE town = 'Ashby' AND month = '2026-01-01'")
    expect(view).to_contain_text(f"All {len(fed)}.")
    assert sorted(ask(statement_of(view))) == sorted(fed)
    screen("sources")
    click("Close")


def see_the_waterfall():
    click("Waterfall")
    totals = [total(SPRING[:length]) for length in range(4)]
    steps = [[re.compile(f"^{n} UPDATE"), change(totals[n] - totals[n - 1]), amount(totals[n])] for n in (1, 2, 3)]
    expect_figures(labelled("What each statement contributed"), [["Baseline", "", amount(totals[0])], *steps])
    screen("waterfall")


def see_winners_and_losers():
    click("Winners and losers")
    before, after = bills("meter_id"), bills("meter_id", SPRING)
    changes = sorted((after[key] - before[key], key) for key in before)
    for label, sign in [("Go down", -1), ("Stay the same", 0), ("Go up", 1)]:
        expect_tile(label, str(sum(difference.compare(0) == sign for difference, _ in changes)))
    percentiles = [changes[len(changes) * part // 100 - 1][0] for part in (1, 10, 25, 50, 75, 90, 99)]
    expect_figures(labelled("Who is moved"), [["Change", *map(change, percentiles)]])
    for kind, movers in [("down", changes[:10]), ("up", changes[:-11:-1])]:
        expect_figures(
            labelled(kind), [[str(*key), amount(before[key]), amount(after[key]), change(by)] for by, key in movers]
        )
    bands = ask(statement_of(labelled("How far")))
    moved = [difference for difference, _ in changes if difference]
    assert [count for *_, count in bands] == [sum(low <= by < high for by in moved) for _, low, high, _ in bands]
    assert sum(count for *_, count in bands) == len(moved)
    screen("movers")


def sweep_and_seek():
    def at(percent):
        return total([CUT.replace("0.90", str(1 + Decimal(percent) / 100)), RISE, MOVE])

    click("Sweep")
    enter(labelled("step"), "25")
    assert ask(statement_of(labelled("Sweep"))) == [(percent, at(percent)) for percent in range(-50, 51, 25)]
    enter(labelled("Goal"), str(at("12.34")))
    expect_tile("price", "12.34%")
    expect_tile("Gives", amount(at("12.34")))
    screen("sweep")

    click("Tornado")
    swings = []
    for _, name, _ in TARIFFS:
        update = "UPDATE tariffs SET price = price * {} WHERE tariff = $${}$$"
        swings.append([*(total([*SPRING, update.format(factor, name)]) - total(SPRING) for factor in (0.9, 1.1)), name])
    rows = [[f"tariffs.price, {name}", change(lower), change(higher)] for lower, higher, name in sorted(swings)]
    expect_figures(labelled("Sensitivities"), rows)
    screen("tornado")


def save_and_paste_a_sheet():
    click("Save as…")
    enter(labelled("Name"), "Spring offer")
    expect(page.get_by_text("Saved as Spring offer")).to_be_visible()
    click("clear")
    click("Overview")
    click("Sheet for tariffs")
    page.evaluate(
        "text => navigator.clipboard.writeText(text)", "price\ttariff\n2.5\tbusiness\n1.05\to'dd, social\n3\tgone\n"
    )
    labelled("Paste a sheet").press("Control+V")
    expect(page.get_by_text("no such row")).to_be_visible()
    page.evaluate("text => navigator.clipboard.writeText(text)", "\n1,5\n")
    labelled("price of family").press("Control+V")
    expect(labelled("price of farm")).to_have_value("1,5")
    expect(labelled("Statement 1").get_by_role("alert")).to_be_visible()
    enter(labelled("price of farm"), "1.0125")
    sheet = [
        "UPDATE tariffs SET price = CASE tariff_id WHEN 1 THEN 2.5 WHEN 9 THEN 1.05 WHEN 5 THEN 1.0125 ELSE price END"
    ]
    expect_scenario(sheet)
    expect(page.locator(".touched")).to_have_text("3 rows")

    click("Side by side")
    labelled("Add a filter", page.locator(".results")).select_option("month")
    labelled("Operator").select_option("≥")
    labelled("month").select_option("2026-04-01")
    sides = [bills("town", scenario, "month >= '2026-04-01'") for scenario in ([], sheet, SPRING)]
    lines = [(town, [side[(town,)] for side in sides]) for town in TOWNS] + [
        ("Total", [sum(side.values()) for side in sides])
    ]
    rows = [
        [name, amount(base), amount(a), change(a - base), amount(b), change(b - base)] for name, (base, a, b) in lines
    ]
    expect_figures(labelled("Scenarios side by side"), rows)
    screen("side-by-side")
    click("Remove the filter")

    click("Scenarios")
    expect(labelled("Spring offer")).to_contain_text("price * 0.90")
    screen("scenarios")
    labelled("Open on").select_option("bills")
    click("Overview")
    expect_scenario(SPRING)


def rerun_and_make_it_fast():
    click("clear")
    click("Any SQL")
    step = labelled("Statement 1")
    labelled("Statement").fill("UPDATE readings SET volume = volume / 0")
    click("Apply")
    expect(step.get_by_role("alert")).to_contain_text("22012")
    screen("error")
    page.reload()
    expect(labelled("Statement")).to_have_text("UPDATE readings SET volume = volume / 0")
    drought = "UPDATE readings SET volume = volume * 0.8 WHERE month = '2026-07-01' -- a hosepipe ban"
    labelled("Statement").fill(drought)
    labelled("Statement").press("Control+Enter")
    expect_scenario([drought + "\n"])
    expect(step).to_contain_text("UPDATE readings SET volume BY (month)")
    screen("rerun")
    click("Make it fast")
    expect(step.get_by_role("status")).to_have_count(0)
    database.execute(f"BEGIN; SET LOCAL undeclared = 'refuse'; WHAT IF ({drought}\n) SELECT * FROM bills; COMMIT")
    expect_scenario([drought + "\n"])


def share_a_link():
    click("Remove meters")
    labelled("town", labelled("Statement 2")).select_option("Ashby")
    page.goto(copied("Copy link"))
    expect(page.get_by_text("not applied yet")).to_be_visible()
    labelled("Applied", labelled("Statement 1")).uncheck()
    expect_scenario(["DELETE FROM meters WHERE town = 'Ashby'"])
    expect(page.get_by_role("button", name="vanishes")).to_have_count(9)


def refresh():
    # From here on the sums have more digits than a float.
    database.execute("ALTER TABLE readings ALTER COLUMN volume TYPE numeric(24,3)")
    database.execute("INSERT INTO readings VALUES (1, '2026-01-01', 100000000000000000.001, false)")
    click("Definition")
    expect(labelled("Definition").last).to_contain_text("UPDATE readings SET volume BY (month)")
    expect(page.get_by_text("Its tables have changed since.")).to_be_visible()
    expect(page.locator("nav .behind")).to_have_text("stale")
    screen("definition")
    click("Refresh")
    expect(page.get_by_text("Its tables have not changed since.")).to_be_visible()
    expect(page.locator(".behind")).to_have_count(0)
    database.execute("INSERT INTO readings VALUES (2, '2026-01-01', 1, true), (3, '2026-01-01', 1, true)")
    click("Overview")
    expect(labelled("Stale")).to_be_visible()
    screen("stale")
    expect_tile("Baseline", amount(total()))


def stop_a_statement():
    def run_away():
        with psycopg.connect(autocommit=True) as other:
            other.execute(f"SET statement_timeout = {3 * WAIT_MS}")
            other.execute(
                "SELECT max(md5((a.volume + b.volume + c.volume)::text)) FROM readings a, readings b, readings c"
            )

    pool = ThreadPoolExecutor()
    page.get_by_role("button", name="Cluster").click()
    expect_tile("Nodes up", "1 of 1")
    running = pool.submit(run_away)
    row = page.locator(".running", has_text="max(md5(")
    expect(row).to_be_visible()
    screen("cluster")
    click("Cancel", row)
    assert isinstance(running.exception(WAIT_MS / 1000), psycopg.errors.QueryCanceled)


with opened(ADDRESS) as page, psycopg.connect(autocommit=True) as database, tempfile.TemporaryDirectory() as files:
    load_files(Path(files))
    write_sql()
    make_a_capture()
    build_a_scenario()
    look_behind_cells()
    see_the_waterfall()
    see_winners_and_losers()
    sweep_and_seek()
    save_and_paste_a_sheet()
    rerun_and_make_it_fast()
    share_a_link()
    refresh()
    stop_a_statement()
