"""Random names, types and histories, held to the writers' own readers. WHATIF_SEEDS, as in 500..900, gives others."""

import os
import random
from datetime import UTC, date, datetime
from decimal import Decimal

import deltalake
import pyarrow as pa
from pyiceberg import types
from pyiceberg.transforms import IdentityTransform

import lake
from lake import FOLDER, Delta, Iceberg

NAMES = ["Sales Region", "unit-price", "unit_price", "1st", "région", "地域", "id_1000", "a b", "fee"]
TYPES = [
    (pa.string(), ["North", "Süd", "a/b=c", "50%", "007", "NULL", " x", "z" * 70]),
    (pa.int32(), [7, -7, 0, 2**31 - 1]),
    (pa.int64(), [2**53 + 1, 0, -(2**40)]),
    (pa.bool_(), [True, False]),
    (pa.date32(), [date(1969, 12, 31), date(2026, 3, 1), date(1500, 1, 1)]),
    (pa.timestamp("us", "UTC"), [datetime(2026, 3, 1, 12, 0, 0, 999, tzinfo=UTC), datetime(1960, 1, 1, tzinfo=UTC)]),
    (pa.decimal128(9, 2), [Decimal("1.50"), Decimal("300.00"), Decimal("0.01")]),
    (pa.decimal128(30, 4), [Decimal("12345678901234567890.1234"), Decimal("2.0000")]),
]
STEPS = 6


class History:
    """A table whose column `n` numbers its rows. A subclass has the steps that its format allows."""

    def __init__(self, seed):
        self.random, self.count = random.Random(seed), 0
        self.columns = {name: self.random.choice(TYPES) for name in self.random.sample(NAMES, 3)}
        self.table = self.format(FOLDER, self.new_rows(), self.random.choice([None, *self.columns]))

    def new_rows(self):
        self.count += 3
        drawn = {name: pa.array(self.random.choices([None, *of], k=3), ty) for name, (ty, of) in self.columns.items()}
        return pa.table({"n": range(self.count - 3, self.count)} | drawn)

    def some_name(self):
        return self.random.choice(list(self.columns))

    def free_name(self):
        return self.random.choice([name for name in NAMES if name not in [*self.columns, self.table.partition_by]])

    def append(self):
        self.table.append(self.new_rows())

    def delete(self):
        self.table.delete("n", self.random.randrange(self.count))


class OfIceberg(History):
    format = Iceberg
    steps = ["append", "append", "delete", "add", "rename", "replace", "widen", "partition"]

    def read(self):
        return self.table.table.scan().to_arrow()

    def add(self, name=None):
        name = name or self.free_name()
        self.columns[name] = self.random.choice(TYPES)
        self.table.table.update_schema().union_by_name(pa.schema({name: self.columns[name][0]})).commit()
        self.append()

    def rename(self):
        old, new = self.some_name(), self.free_name()
        self.table.table.update_schema().rename_column(old, new).commit()
        self.columns = {new if name == old else name: of for name, of in self.columns.items()}

    def replace(self):
        """Drops a column that never was a partition, and gives its name to another."""
        name, table = self.some_name(), self.table.table
        sources = {field.source_id for spec in table.specs().values() for field in spec.fields}
        if table.schema().find_field(name).field_id not in sources:
            table.update_schema().delete_column(name).commit()
            del self.columns[name]
            self.add(name)

    def widen(self):
        for name in [name for name, of in self.columns.items() if of == TYPES[1]]:
            self.table.table.update_schema().update_column(name, types.LongType()).commit()
            self.columns[name] = TYPES[2]

    def partition(self):
        name, table = self.some_name(), self.table.table
        if fields := table.spec().fields_by_source_id(table.schema().find_field(name).field_id):
            table.update_spec().remove_field(fields[0].name).commit()
        else:
            table.update_spec().add_field(name, IdentityTransform(), f"{name} {self.count}").commit()
        self.append()


class OfDelta(History):
    format = Delta
    steps = ["append", "delete", "add", "checkpoint", "compact", "overwrite"]

    def read(self):
        query = deltalake.QueryBuilder().register("t", deltalake.DeltaTable(self.table.location))
        return pa.table(query.execute("SELECT * FROM t").read_all())

    def add(self):
        self.columns[self.free_name()] = self.random.choice(TYPES)
        self.table.append(self.new_rows(), schema_mode="merge")

    def checkpoint(self):
        deltalake.DeltaTable(self.table.location).create_checkpoint()

    def compact(self):
        deltalake.DeltaTable(self.table.location).optimize.compact()

    def overwrite(self):
        if (name := self.some_name()) != self.table.partition_by:
            self.columns[name] = self.random.choice(TYPES)
        options = {"mode": "overwrite", "schema_mode": "overwrite", "partition_by": self.table.partition_by}
        deltalake.write_deltalake(self.table.location, self.new_rows(), **options)


class Evolutions(lake.LakeTest):
    def assert_reads_as_its_writer(self, history):
        right = sorted(history.read().to_pylist(), key=lambda row: row["n"])
        found = self.reader.execute("SELECT * FROM t ORDER BY n")
        self.assertEqual([dict(zip((it.name for it in found.description), row, strict=True)) for row in found], right)
        for name, (_, values) in history.columns.items():
            value = history.random.choice(values)
            for test, arguments in (("IS NULL", []), ("= %s", [value])):
                found = self.reader.execute(f'SELECT n FROM t WHERE "{name}" {test} ORDER BY n', arguments)
                self.assertEqual(list(found), [(row["n"],) for row in right if [row[name]] == (arguments or [None])])

    def test_each_state_reads_as_it_does_to_its_writer(self):
        for seed in range(*map(int, os.environ.get("WHATIF_SEEDS", "0..8").split(".."))):
            with self.subTest(seed=seed):
                history = (OfIceberg, OfDelta)[seed % 2](seed)
                self.run_sql("DROP TABLE IF EXISTS t")
                self.attach("t", history.table)
                for step in history.random.choices(history.steps, k=STEPS):
                    getattr(history, step)()
                    self.run_sql("ALTER TABLE t REFRESH COLUMNS")
                    self.assert_reads_as_its_writer(history)
