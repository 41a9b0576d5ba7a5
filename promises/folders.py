"""Folders that gain files: one is loaded again and again, and one is read where it lies."""

import io
import itertools

import pyarrow
from pyarrow import csv, parquet

from . import workload
from .record import Call, now

FILES_PER_BATCH, ROWS_PER_BATCH = 4, 1500
# Captures tell their version, and these must differ from all others.
FIRST_VERSION = 1_000_000

SALES = pyarrow.schema(
    [
        ("load", pyarrow.int32()),
        ("sale_id", pyarrow.int64()),
        ("shop_id", pyarrow.int32()),
        ("product_id", pyarrow.int32()),
        ("quantity", pyarrow.int32()),
        ("discount", pyarrow.decimal128(3, 2)),
        ("mark", pyarrow.int64()),
    ]
)


def _batch(table, number, rng):
    return workload.load(table, number, workload.sales_rows(number, ROWS_PER_BATCH, rng))


def _write_parquet(lines, path):
    rows = csv.read_csv(
        io.BytesIO("".join(lines).encode()),
        csv.ReadOptions(column_names=SALES.names),
        convert_options=csv.ConvertOptions(column_types=SALES),
    )
    parquet.write_table(rows, path)


class Inbox:
    """Two clients race to load one folder, and repeat the same `COPY` whatever came of the last.

    The first adds a batch of files once it has been told that the last batch is in. Every attempt
    is a load with the number of the newest batch, which has to be in the table exactly once.
    """

    def __init__(self, folder, seed, nodes):
        self._folder, self._nodes = folder, nodes
        self._names = (f"inbox_{seed}_{n}" for n in itertools.count())
        self._newest, self._is_in = None, False

    def roles(self):
        return [(self._deliver, 0), (self._load_again, 0)]

    def opening(self):
        return []

    def audit(self, _rng):
        return [workload.scan(self._newest.name)] if self._newest else []

    def _deliver(self, session, _index, rng):
        if not self._newest or (self._is_in and self._is_full()):
            name = next(self._names)
            call = workload.create_table(name, workload.SALES, "BY (sale_id)")
            if not session.send(call, rng.choice(self._nodes)).ok:
                return 0.3
            (self._folder / name).mkdir()
            self._offer(name, 0, rng)
        elif self._is_in:
            self._offer(self._newest.name, self._newest.facts["number"] + 1, rng)
        self._is_in = self._copy(session, rng).ok
        return 1.5

    def _load_again(self, session, _index, rng):
        if self._newest:
            self._copy(session, rng)
        return 1.5

    def _is_full(self):
        return self._newest.facts["number"] + 1 == workload.LOADS_PER_TABLE

    def _offer(self, table, number, rng):
        """The files of a batch appear at once."""
        batch, draft = _batch(table, number, rng), self._folder / f"draft-{table}"
        draft.mkdir()
        lines = batch.facts["csv"].splitlines(keepends=True)
        for part in range(FILES_PER_BATCH):
            _write_parquet(lines[part::FILES_PER_BATCH], draft / f"{part}.parquet")
        batch.facts["offered_at"] = now()
        draft.rename(self._folder / table / f"batch-{number}")
        self._newest = batch

    def _copy(self, session, rng):
        batch = self._newest
        sql = f"COPY {batch.name} FROM '{self._folder / batch.name}/' (FORMAT parquet)"
        settings = {"shrink_thresholds": rng.choice([1, 1000, 1_000_000])}
        call = Call("load", batch.name, sql, {**batch.facts, "settings": settings})
        session.send(call, rng.choice(self._nodes), rng.choice([2, 10]))
        session.send(workload.scan(batch.name), rng.choice(self._nodes))
        return call


class Lake:
    """An external table. Putting a file into its folder counts as an acknowledged load."""

    def __init__(self, folder, seed, nodes, recorder):
        self._folder, self._nodes, self._recorder = folder, nodes, recorder
        self._names = (f"lake_{seed}_{n}" for n in itertools.count())
        self._versions = itertools.count(FIRST_VERSION)
        self._table, self._files = None, workload.LOADS_PER_TABLE

    def roles(self):
        return [(self._use, 0)]

    def opening(self):
        return []

    def audit(self, rng):
        table = self._table
        return [workload.scan(table), workload.what_if(f"of_{table}", table, rng)] if table else []

    def _use(self, session, _index, rng):
        def send(call):
            return session.send(call, rng.choice(self._nodes), rng.choice([2, 10]))

        if self._files == workload.LOADS_PER_TABLE:
            name = next(self._names)
            (self._folder / name).mkdir()
            self._put(name, 0, rng)
            sql = (
                f"CREATE EXTERNAL TABLE {name} STORED AS parquet "
                f"LOCATION '{self._folder / name}/' DISTRIBUTED BY (sale_id)"
            )
            if send(Call("create table", name, sql)).ok:
                self._table, self._files = name, 1
            return 0.3
        table, capture = self._table, f"of_{self._table}"
        self._put(table, self._files, rng)
        self._files += 1
        send(workload.scan(table))
        if rng.random() < 0.5:
            send(workload.create_capture(capture, next(self._versions), table, True, rng))
        send(workload.what_if(capture, table, rng))
        send(workload.rerun(capture, table, rng))
        return 3

    def _put(self, table, number, rng):
        call, draft = _batch(table, number, rng), self._folder / f"draft-{table}"
        _write_parquet([call.facts["csv"]], draft)
        call.sql, call.start = "(a file is put into the lake)", now()
        draft.rename(self._folder / table / f"{number}.parquet")
        call.end = now()
        self._recorder.call(call)
