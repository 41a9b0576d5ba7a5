"""Plain queries against DuckDB, which reads the Parquet files that we loaded. Both get the same cores."""

import json
import os
import statistics
import sys
import tempfile

import psycopg

from .check import same
from .suites import TPCH_KEYS, placement, tpch
from .systems import Node, open_duckdb, timed_ms
from .workload import CACHE

RUNS = 3
#: DuckDB is told to put NULLs where PostgreSQL does, since a LIMIT would otherwise keep other rows.
NULL_ORDER = "SET default_null_order = 'nulls_last_on_asc_first_on_desc'"


def tpch_suite(args):
    """The folder with the tables, each table's distribution key, and the queries by name."""
    suite = tpch()
    queries = {capture.name: capture.fill(capture.query) for capture in suite.captures}
    return suite.files(CACHE, args.binary, 1), TPCH_KEYS, queries


def tpcds_suite(args):
    """Likewise, from the CSV files that `python -m tpcds.benchmark` wrote."""
    folder = args.tpcds.resolve()
    index = json.loads((folder / "index.json").read_text())
    keys = {}
    with open_duckdb() as duck:
        for table, columns in index["tables"].items():
            is_large = table.endswith(("_sales", "_returns", "inventory"))
            keys[table] = next(name for name in columns if name.endswith("_item_sk")) if is_large else None
            if not (folder / f"{table}.parquet").exists():
                rows = f"read_csv('{folder / table}.csv', header = false, columns = {columns})"
                duck.execute(f"COPY (FROM {rows}) TO '{folder / table}.parquet'")
    return folder, keys, {f"q{number}": text.strip().rstrip(";") for number, text in index["queries"]}


def load(node, duck, folder, keys):
    for table, key in keys.items():
        file = f"'{folder / table}.parquet'"
        duck.execute(f"CREATE VIEW {table} AS FROM {file}")
        columns = ", ".join(f"{name} {kind}" for name, kind, *_ in duck.execute(f"DESCRIBE {table}").fetchall())
        node.run(f"CREATE TABLE {table} ({columns}){placement(key)}")
        node.run(f"COPY {table} FROM {file} (FORMAT parquet)")


def best_of_runs(connection, sql):
    """The least time in milliseconds, and the rows."""
    answers = []
    times = [timed_ms(lambda: answers.append(connection.execute(sql).fetchall())) for _ in range(RUNS)]
    return min(times), answers[0]


def run(args):
    cores = sorted(os.sched_getaffinity(0))[: args.cores]
    name = "TPC-DS" if args.tpcds else "TPC-H"
    folder, keys, queries = tpcds_suite(args) if args.tpcds else tpch_suite(args)
    os.sched_setaffinity(0, cores)
    ratios = {}
    differing = []
    failed = []
    with tempfile.TemporaryDirectory() as spill, Node(args.binary, folder) as node:
        duck = open_duckdb(threads=len(cores), temp_directory=spill)
        duck.execute(NULL_ORDER)
        load(node, duck, folder, keys)
        for query, sql in queries.items():
            try:
                ours_ms, rows = best_of_runs(node.connection, sql)
            except psycopg.Error as error:
                print(f"{query:<4} {error.sqlstate}")
                failed.append(query)
                continue
            theirs_ms, expected = best_of_runs(duck, sql)
            ratios[query] = ours_ms / theirs_ms
            differing += [] if same(rows, expected) else [query]
            print(f"{query:<4} {ours_ms:7.1f} ms, DuckDB {theirs_ms:7.1f} ms", flush=True)
    worst = ", ".join(f"{query} {ratios[query]:.1f}" for query in sorted(ratios, key=ratios.get, reverse=True)[:4])
    print(
        f"{name}, {len(cores)} cores, {len(ratios)} queries: median {statistics.median(ratios.values()):.2f} times DuckDB, "
        f"geometric mean {statistics.geometric_mean(ratios.values()):.2f}; worst {worst}"
    )
    if failed or differing:
        sys.exit(f"failed: {failed}; other rows than DuckDB's: {differing}")
