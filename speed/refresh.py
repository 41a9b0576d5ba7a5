"""One node on one core: what it costs to keep Larkspur's captures current, against capturing them afresh."""

import os
import random
import statistics
import sys
import tempfile

from .render import figure, table
from .suites import LARKSPUR_CALLS, larkspur, placement
from .systems import Node, open_duckdb, timed_ms
from .workload import CACHE, read_toml

REPEATS = 21
CHANGES = {
    "A price": "UPDATE plans SET rate = rate * 1.1 WHERE plan_id = 3",
    "A customer": "UPDATE customers SET plan_id = 2 WHERE customer_id = 77",
    "100 customers": "UPDATE customers SET plan_id = 2 WHERE customer_id % 500 = 7",
    "100 late calls": "INSERT INTO calls SELECT * FROM calls WHERE call_id BETWEEN 500000 AND 500099",
    "A month expires": "DELETE FROM calls WHERE started_at < (SELECT date_trunc('month', min(started_at)) FROM calls) + interval '1 month'",
}


def run(args):
    node_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores or {node_core})
    suite = larkspur()
    folder = suite.files(CACHE, args.binary, args.size)
    with tempfile.TemporaryDirectory() as imports, Node(args.binary, imports, node_core) as node, open_duckdb() as duck:
        history = History(node, duck, folder, imports, int(LARKSPUR_CALLS * args.size))
        history.load(args.years)
        rows = {capture.name: {"Capture": f"`{capture.name}`"} for capture in suite.captures}
        for capture in suite.captures:
            rows[capture.name]["Afresh, ms"] = timed_ms(lambda: node.run(capture.create()))
        follow_days(history, suite.captures, args.days, rows)
        scenarios = list(against_new(node, suite.captures, rows))
        for name, change in CHANGES.items():
            node.run(change)
            for capture in suite.captures:
                rows[capture.name][f"{name}, ms"] = timed_ms(lambda: refresh(node, capture))
        scenarios_after = list(against_new(node, suite.captures, {name: {} for name in rows}))
    for scenario, after in zip(scenarios, scenarios_after):
        scenario["After the other changes"] = after["Ratio"]
    for figures in (list(rows.values()), scenarios):
        first, *others = figures[0]
        print(table({first: lambda row: row[first]} | {name: shown(name) for name in others}, figures), end="\n\n")


def shown(name):
    return lambda row: f"{row[name]:.2f}" if row[name] < 10 else figure(row[name])


class History:
    """Larkspur's year of calls, repeated for the years before it and the days after it."""

    def __init__(self, node, duck, folder, imports, calls_a_year):
        self.node, self.duck, self.folder, self.imports, self.calls_a_year = node, duck, folder, imports, calls_a_year

    def copy(self, table, query):
        """Gives the milliseconds that the node takes to store the query's rows."""
        path = f"{self.imports}/rows.parquet"
        self.duck.execute(f"COPY ({query}) TO '{path}'")
        return timed_ms(lambda: self.node.run(f"COPY {table} FROM '{path}' (FORMAT parquet)"))

    def calls(self, years_later, condition="true"):
        later = f"call_id + {years_later * self.calls_a_year} AS call_id, started_at + INTERVAL ({years_later}) YEAR AS started_at"
        return f"SELECT * REPLACE ({later}) FROM '{self.folder}/calls.parquet' WHERE {condition}"

    def load(self, years):
        for spec in read_toml("crates/larkspur/workload.toml")["table"]:
            name = spec["name"]
            by_month = " PARTITION BY date_trunc('month', started_at)" if name == "calls" else ""
            self.node.run(f"CREATE TABLE {name} ({spec['columns']}){placement(spec.get('distributed_by'))}{by_month}")
            for year in range(1 - years, 1) if name == "calls" else []:
                self.copy(name, self.calls(year))
            if name != "calls":
                self.copy(name, f"FROM '{self.folder / name}.parquet'")

    def add_day(self, day):
        return self.copy("calls", self.calls(1 + day // 365, f"dayofyear(started_at) = {1 + day % 365}"))


def refresh(node, capture):
    node.run(f"REFRESH CAPTURE {capture.name}")
    node.run(f"SELECT * FROM {capture.name}").fetchall()


def follow_days(history, captures, days, rows):
    """Each day is stored once, and that time counts in full for every capture."""
    times = {capture.name: [] for capture in captures}
    for day in range(days):
        stored_ms = history.add_day(day)
        for capture in captures:
            times[capture.name].append(stored_ms + timed_ms(lambda: refresh(history.node, capture)))
    for name, own in times.items():
        rows[name] |= {"A day, median": statistics.median(own), "mean": statistics.mean(own), "longest": max(own)}
        rows[name]["Afresh over median"] = rows[name]["Afresh, ms"] / statistics.median(own)


def against_new(node, captures, rows):
    """Times each scenario on its capture and on a new one in turn, and holds their answers equal."""
    sizes = dict(node.run("SELECT name, rows FROM whatif.tables").fetchall())
    for capture in captures:
        node.run(capture.create().replace(f"CAPTURE {capture.name}", "OR REPLACE CAPTURE new", 1))
        stored = dict(node.run("SELECT name, bytes FROM whatif.captures WHERE state = 'committed'").fetchall())
        rows[capture.name]["Bytes over new"] = stored[capture.name] / stored["new"]
        for scenario in capture.scenarios:
            rng, times = random.Random(0), ([], [])
            for _ in range(REPEATS):
                refreshed, answers = capture.what_if(scenario.draw(rng, sizes)), []
                for own, sql in zip(times, (refreshed, refreshed.removesuffix(capture.name) + "new")):
                    own.append(timed_ms(lambda: answers.append(node.run(sql).fetchall())))
                if sorted(map(repr, answers[0])) != sorted(map(repr, answers[1])):
                    sys.exit(f"a new capture has another answer to {refreshed}")
            refreshed_ms, new_ms = map(statistics.median, times)
            name = f"`{capture.name}.{scenario.name}`"
            yield {"Scenario": name, "Refreshed, ms": refreshed_ms, "New, ms": new_ms, "Ratio": refreshed_ms / new_ms}
