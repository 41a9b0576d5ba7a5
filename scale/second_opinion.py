"""Holds a cluster's answers to DuckDB, which shares no code with whatif, run over each shard's Parquet files.

    second_opinion.py shards SEED DATA > node.json.gz      on each node: every scenario on every shard that it holds
    second_opinion.py ask SEED ADDRESS > answers.json.gz   anywhere, with psql's usual environment
    second_opinion.py judge SHARDS answers.json.gz */node.json.gz

Calls lie beside their customers, and the measures are sums, so the shards' answers add up to the whole. DuckDB's sums
and products of decimals are exact. Its quotients are not, so only Larkspur's revenue query is checked in this way.
"""

import csv
import gzip
import json
import random
import subprocess
import sys
from collections import defaultdict
from decimal import Decimal, getcontext
from pathlib import Path

getcontext().prec = 60
WHOLE = "ffffffff"
COLUMNS = {
    "plans": "plan_id, name, family, rate, setup_fee, monthly_fee, included_seconds",
    "customers": "customer_id, region, segment, plan_id, status, joined",
    "calls": "call_id, customer_id, started_at, seconds, kind, discount, billable",
}
QUERY = """
SELECT cu.region, date_trunc('month', c.started_at)::date, count(*), sum((p.setup_fee + c.seconds * p.rate) * (1 - c.discount))
FROM calls c JOIN customers cu ON cu.customer_id = c.customer_id JOIN plans p ON p.plan_id = cu.plan_id
WHERE c.billable AND cu.status = 'active' AND {condition} GROUP BY 1, 2"""
CONDITIONS = {"revenue": "c.seconds >= 1", "revenue_fine": "true"}


def scenarios(seed):
    """A merged level, several classes together, a correction, and every term."""
    draw = random.Random(seed).randrange
    cut = f"UPDATE plans SET rate = rate * 0.{draw(7000, 9900)}"
    listed = ", ".join(str(draw(1, 500_000)) for _ in range(500))
    return [
        ("revenue", [cut]),
        ("revenue", [cut, f"UPDATE customers SET plan_id = {draw(1, 200)} WHERE region = 'Capital' AND plan_id < 20",
                     f"UPDATE calls SET discount = least(1, discount + 0.25) WHERE seconds <= {draw(10, 120)}"]),
        ("revenue_fine", [f"UPDATE customers SET plan_id = {draw(1, 200)} WHERE customer_id IN ({listed})"]),
        ("revenue_fine", [cut, f"UPDATE customers SET plan_id = 1 + (plan_id + {draw(1, 199)}) % 200 WHERE customer_id % 2 = 0",
                          f"UPDATE calls SET discount = 0.{draw(100, 900)} WHERE kind = 'local' AND seconds < {draw(100, 600)}"]),
    ]


def shards(seed, data):
    import duckdb

    database, files = duckdb.connect(config={"memory_limit": "1GB"}), defaultdict(list)
    for path in Path(data, "store/segments").iterdir():
        with path.open("rb") as file:
            if file.read(4) == b"PAR1":
                place, width = path.name.split("-")[1], len(database.read_parquet(str(path)).columns)
                files[place, "plans" if place == WHOLE else "customers" if width == 6 else "calls"].append(str(path))

    def answer(capture, statements):
        database.begin()
        for statement in statements:
            database.execute(statement)
        rows = database.execute(QUERY.format(condition=CONDITIONS[capture])).fetchall()
        database.rollback()
        return sorted([str(value) for value in row] for row in rows)

    answers = {}
    for shard in {shard for shard, table in files if table == "calls"}:
        for place, table in [(WHOLE, "plans"), (shard, "customers"), (shard, "calls")]:
            rows = f"read_parquet({files[place, table]}) AS stored({COLUMNS[table]})"
            database.execute(f"CREATE OR REPLACE TABLE {table} AS FROM {rows}")
        answers[int(shard, 16)] = [answer(*scenario) for scenario in scenarios(seed)]
    write(answers)


def ask(seed, address):
    def answer(capture, statements):
        sql = f"WHAT IF ({'; '.join(statements)}) SELECT * FROM {capture}"
        command = ["psql", f"postgresql://whatif@{address}/whatif", "--csv", "--tuples-only", "--command", sql]
        return list(csv.reader(subprocess.check_output(command, text=True).splitlines()))

    write([answer(*scenario) for scenario in scenarios(seed)])


def judge(count, answers, *nodes):
    by_shard = {}
    for shard, parts in (item for node in nodes for item in read(node).items()):
        assert by_shard.setdefault(int(shard), parts) == parts, f"the copies of shard {shard} differ"
    assert sorted(by_shard) == list(range(int(count))), f"only {len(by_shard)} shards were read"
    for number, rows in enumerate(read(answers)):
        expected = added(row for parts in by_shard.values() for row in parts[number])
        assert len(rows) == len(expected) and added(rows) == expected, f"scenario {number} has a wrong answer"
        print(f"scenario {number}: {len(rows)} rows over {sum(calls for calls, _ in expected.values())} calls are right")


def added(rows):
    cells = defaultdict(lambda: (0, 0))
    for region, month, calls, revenue in rows:
        calls_so_far, revenue_so_far = cells[region, month]
        cells[region, month] = (calls_so_far + int(calls), revenue_so_far + Decimal(revenue))
    return cells


def write(value):
    sys.stdout.buffer.write(gzip.compress(json.dumps(value).encode()))


def read(path):
    return json.loads(gzip.decompress(Path(path).read_bytes()))


if __name__ == "__main__":
    commands = {"shards": shards, "ask": ask, "judge": judge}
    if len(sys.argv) < 4 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
