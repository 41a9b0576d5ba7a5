"""The four workloads. Each writes its tables as Parquet files once, and both systems load those."""

import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from .systems import Node, open_duckdb
from .workload import Capture, read_toml

LARKSPUR_CALLS = 15_000_000
TPCH_KEYS = {
    "region": None,
    "nation": None,
    "supplier": None,
    "customer": "c_custkey",
    "part": "p_partkey",
    "partsupp": "ps_partkey",
    "orders": "o_orderkey",
    "lineitem": "l_orderkey",
}


@dataclass
class Suite:
    name: str
    #: Each table's distribution key, or None if it is replicated.
    keys: dict
    captures: list
    #: Takes a folder, the whatif program and a size, which is 1 for the reported figures.
    generate: Callable
    summaries: list = field(default_factory=list)

    def summary(self, capture, scenario):
        return next((s for s in self.summaries if f"{capture.name}.{scenario.name}" in s["serves"]), None)

    def files(self, cache, binary, size):
        """The folder with the tables, which are generated unless they are there."""
        folder = cache / f"{self.name}-{size:g}"
        if not folder.exists():
            cache.mkdir(parents=True, exist_ok=True)
            staged = Path(tempfile.mkdtemp(dir=cache))
            self.generate(staged, binary, size)
            staged.rename(folder)
        return folder.resolve()


def larkspur():
    spec = read_toml("crates/larkspur/workload.toml")

    def generate(folder, binary, size):
        with Node(binary, folder) as node, tempfile.NamedTemporaryFile() as csv, open_duckdb() as duck:
            for table in spec["table"]:
                name, create = table["name"], f"CREATE TABLE {table['name']} ({table['columns']})"
                node.run(create + placement(table.get("distributed_by")))
                node.run(f"COPY {name} FROM 'larkspur://{name}?calls={int(LARKSPUR_CALLS * size)}'")
                node.export(name, csv.name)
                duck.execute(f"{create}; COPY {name} FROM '{csv.name}' (FORMAT csv, HEADER false)")
                duck.execute(f"COPY (FROM {name} ORDER BY 1) TO '{folder / name}.parquet'")

    captures = [Capture.parse(capture) for capture in spec["capture"]]
    for capture in captures:
        capture.scenarios = [scenario for scenario in capture.scenarios if scenario.speedup]
    return Suite("larkspur", keys(spec), captures, generate, read_toml("speed/summaries.toml")["summary"])


def tpch():
    def generate(folder, _, size):
        generator = Path(sys.executable).parent / "tpchgen-cli"
        subprocess.run([generator, "parquet", "-s", str(size), "--output-dir", folder], check=True)

    captures = read_toml("crates/bench/src/tpch/queries.toml")["capture"]
    return Suite("tpch", TPCH_KEYS, [Capture.parse(capture) for capture in captures], generate)


def tariff(name):
    spec = read_toml(f"speed/{name}.toml")

    def generate(folder, _, size):
        with open_duckdb() as duck:
            duck.execute("CREATE MACRO pick(i, salt, n) AS (hash(i * 64 + salt) % n::UBIGINT)::integer")
            for table in spec["table"]:
                rows = table["rows"].format(facts=int(spec["facts"] * size))
                duck.execute(f"COPY ({rows}) TO '{folder / table['name']}.parquet'")

    return Suite(name, keys(spec), [Capture.parse(capture) for capture in spec["capture"]], generate)


def keys(spec):
    return {table["name"]: table.get("distributed_by") for table in spec["table"]}


def placement(key):
    return f" DISTRIBUTED BY ({key})" if key else " DISTRIBUTED REPLICATED"


def all_suites():
    return {suite.name: suite for suite in (larkspur(), tpch(), tariff("electricity"), tariff("freight"))}


def load(suite, capture, folder, service, duck=None):
    """Loads the tables that the capture reads, and returns their sizes."""
    rows = {}
    with open_duckdb() as files:
        for table, key in ((table, key) for table, key in suite.keys.items() if capture.reads(table)):
            file = f"'{folder / table}.parquet'"
            columns = ", ".join(f"{name} {kind}" for name, kind, *_ in files.execute(f"DESCRIBE FROM {file}").fetchall())
            service.run(f"CREATE TABLE {table} ({columns}){placement(key)}")
            service.run(f"COPY {table} FROM {file} (FORMAT parquet)")
            if duck:
                duck.execute(f"CREATE TABLE {table} AS FROM {file}")
            (rows[table],) = files.execute(f"SELECT count(*) FROM {file}").fetchone()
    return rows
