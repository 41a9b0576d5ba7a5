"""From an Iceberg table to the first answer from `revenue`'s capture, against DuckDB's one query on the same files.

Each run has a new node and a new DuckDB on the same cores, so neither has seen the files, which are in the page cache.
Our time includes attaching the tables, which reads their metadata. DuckDB is handed the list of data files.
"""

import os
import random
import statistics
import sys
import tempfile

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

from .check import rerun, same
from .suites import larkspur, placement
from .systems import Node, open_duckdb, timed_ms
from .workload import CACHE

TARGET = 3
ROWS_AN_APPEND = 1 << 20


def write_iceberg(source, tables, folder):
    """Gives each table's data files."""
    catalog = SqlCatalog("speed", uri="sqlite:///:memory:")
    catalog.create_namespace("speed")
    files = {}
    for name in tables:
        parquet = pq.ParquetFile(source / f"{name}.parquet")
        table = catalog.create_table(f"speed.{name}", parquet.schema_arrow, f"{folder}/{name}")
        for batch in parquet.iter_batches(ROWS_AN_APPEND):
            table.append(pa.Table.from_batches([batch]))
        files[name] = table.inspect.files()["file_path"].to_pylist()
    return files


def ours(binary, folder, keys, capture, statements):
    """The milliseconds of each step, and the answer."""
    attach = [f"CREATE EXTERNAL TABLE {name} STORED AS iceberg LOCATION '{folder}/{name}'{placement(key)}" for name, key in keys.items()]
    answer = []
    with Node(binary, folder) as node:
        steps = [
            timed_ms(lambda: node.run("; ".join(attach))),
            timed_ms(lambda: node.run(capture.create())),
            timed_ms(lambda: answer.extend(node.run(capture.what_if(statements)))),
        ]
    return steps, answer


def theirs(files, cores, query):
    with open_duckdb(threads=cores) as duck:
        views = "; ".join(f"CREATE VIEW {name} AS FROM read_parquet({paths})" for name, paths in files.items())
        return timed_ms(lambda: duck.execute(f"{views}; {query}").fetchall())


def run(args):
    suite = larkspur()
    capture = next(capture for capture in suite.captures if capture.name == args.capture)
    source = args.files or suite.files(CACHE, args.binary, args.size)
    cores = sorted(os.sched_getaffinity(0))[-args.cores :]
    ratios = []
    with tempfile.TemporaryDirectory() as folder, open_duckdb() as judge:
        files = write_iceberg(source, suite.keys, folder)
        for name, paths in files.items():
            judge.execute(f"CREATE TABLE {name} AS FROM read_parquet({paths})")
        rows = {name: judge.execute(f"SELECT count(*) FROM {name}").fetchone()[0] for name in files}
        os.sched_setaffinity(0, cores)
        for seed in range(args.runs):
            statements = capture.scenarios[0].draw(random.Random(seed), rows)
            duckdb_ms = theirs(files, len(cores), capture.fill(capture.query))
            steps, answer = ours(args.binary, folder, suite.keys, capture, statements)
            if not same(answer, rerun(judge, capture, statements)):
                sys.exit(f"the answer differs from DuckDB's: {statements}")
            ratios.append(sum(steps) / duckdb_ms)
            times = "attach {:.0f} + capture {:.0f} + answer {:.0f} ms".format(*steps)
            print(f"{times}; DuckDB {duckdb_ms:.0f} ms; {ratios[-1]:.2f}×", flush=True)
    print(f"median {statistics.median(ratios):.2f}× on {len(cores)} cores; the target is {TARGET}×")
