"""What one case costs on one core. Times are the node's CPU time, which a busy machine disturbs little."""

from collections import Counter
from dataclasses import dataclass, field

import psycopg

from ..systems import Node, heap_mib

# A capture may cost this many times its query, and an estimate be off by as much.
COST_LIMIT = 10
# A scenario is slower than its rerun only past this much noise.
NOISE = 1.15
# Below this many terms, nobody minds a wrong estimate.
TERMS_THAT_MATTER = 100_000
TIMEOUT = "120s"


@dataclass
class Costs:
    plain_ms: float = 0
    plain_mib: float = 0
    capture_ms: float = 0
    capture_mib: float = 0
    estimated_terms: int = 0
    terms: int = 0
    # For each scenario, its milliseconds and those of its rerun.
    scenarios: list = field(default_factory=list)
    # How many of their answers could be held to the rerun's.
    checked: int = 0
    # What is wrong, by kind.
    findings: dict = field(default_factory=dict)


def cpu_ms(node, sql):
    """The statement's time, and its rows."""

    def now():
        return float(node.run("SHOW cpu_seconds").fetchone()[0]) * 1e3

    started = now()
    cursor = node.run(sql)
    return now() - started, cursor.fetchall() if cursor.description else None


def cost(node, sql):
    """The time and the peak MiB of heap of one statement, on a node that has just been restarted."""
    node.stop()
    node.start()
    node.run(f"SET statement_timeout = '{TIMEOUT}'")
    with heap_mib([node.process.pid]) as samples:
        took_ms, _ = cpu_ms(node, sql)
    return took_ms, max(samples)


def what_if(statements):
    return f"WHAT IF ({'; '.join(statements)}) SELECT * FROM report"


def rerun(node, schema, case, statements):
    """The time and the rows of the query on the changed tables. A program that cannot do that gives no rows."""
    query = case.filled(case.query(schema), statements)
    changes = "; ".join(text for text in statements if not text.startswith("SET"))
    try:
        return cpu_ms(node, f"WHAT IF ({changes}) {query}" if changes else query)
    except psycopg.Error as error:
        if error.sqlstate != "WI001":
            raise
        return cpu_ms(node, query)[0], None


def measure(binary, folder, core, schema, case):
    costs = Costs()
    tables = ["facts", *(name for name, _ in case.joins)]
    scenarios = [[text for _, text in scenario] for scenario in case.scenarios]
    with Node(binary, folder, core) as node:
        for name in tables:
            node.run(schema.tables[name].create())
            node.run(f"COPY {name} FROM '{folder}/{name}.parquet' (FORMAT parquet)")
        step = "query"
        try:
            jobs = {case.filled(case.query(schema, filters)) for filters in (case.filters, case.lasting_filters())}
            costs.plain_ms, costs.plain_mib = map(max, zip(*(cost(node, job) for job in jobs)))
            reruns = [rerun(node, schema, case, statements) for statements in scenarios]
            step = "capture"
            costs.estimated_terms = node.run(f"EXPLAIN {case.create(schema)}").fetchall()[-1][1]
            costs.capture_ms, costs.capture_mib = cost(node, case.create(schema))
            (costs.terms,) = node.run("SELECT terms FROM whatif.captures WHERE state = 'committed'").fetchone()
            step = "scenario"
            # So that no rerun can stand in.
            node.run(f"DROP TABLE {', '.join(tables)}")
            for statements, (rerun_ms, expected) in zip(scenarios, reruns):
                asked = what_if(statements)
                # The first asking may also read the terms from the disk, as the query before it did the tables.
                took_ms, rows = min((cpu_ms(node, asked) for _ in range(2)), key=lambda outcome: outcome[0])
                costs.scenarios.append((took_ms, rerun_ms))
                costs.checked += expected is not None
                if expected is not None and Counter(rows) != Counter(expected):
                    costs.findings["wrong answer"] = asked
                if took_ms > NOISE * rerun_ms:
                    costs.findings["slow scenario"] = f"{took_ms:.0f} ms against {rerun_ms:.0f}: {asked}"
        except psycopg.Error as error:
            costs.findings[f"failed {step}"] = f"{error.sqlstate} {error}".splitlines()[0]
    if costs.capture_ms:
        judge_capture(costs)
    return costs


def judge_capture(costs):
    if costs.capture_ms > COST_LIMIT * costs.plain_ms:
        costs.findings["capture's time"] = f"{costs.capture_ms:.0f} ms against {costs.plain_ms:.0f}"
    if costs.capture_mib > COST_LIMIT * costs.plain_mib:
        costs.findings["capture's memory"] = f"{costs.capture_mib:.0f} MiB against {costs.plain_mib:.0f}"
    fewer, more = sorted([costs.estimated_terms, costs.terms])
    if more > max(TERMS_THAT_MATTER, COST_LIMIT * fewer):
        costs.findings["estimate"] = f"{costs.estimated_terms} terms for {costs.terms}"
