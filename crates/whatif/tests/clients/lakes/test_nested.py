"""Lists, structs and maps, as arrays and JSON."""

from datetime import date
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.types import DoubleType, LongType

import lake
from lake import FOLDER, Delta, Iceberg, Parquet

LINE = pa.struct([("day", pa.date32()), ("fee", pa.decimal128(6, 2))])
ROWS = pa.table(
    {
        "n": [1, 2],
        "tags": [["a", None], []],
        "line": pa.array([{"day": date(2026, 1, 2), "fee": Decimal("1.50")}, None], LINE),
        "lines": pa.array([[{"fee": Decimal("2.00")}], []], pa.list_(LINE)),
        "usage": pa.array([[("gas", 3)], []], pa.map_(pa.string(), pa.int64())),
    }
)
SHOWN = "SELECT tags::text, line::text, lines::text, usage::text FROM t ORDER BY n"
EXPECTED = [
    ("{a,NULL}", '{"day": "2026-01-02", "fee": 1.50}', '[{"day": null, "fee": 2.00}]', '{"gas": 3}'),
    ("{}", None, "[]", "{}"),
]


class Nested(lake.LakeTest):
    def test_each_format_gives_the_same_values(self) -> None:
        for Format in (Parquet, Iceberg, Delta):
            with self.subTest(Format=Format):
                self.run_sql("DROP TABLE IF EXISTS t")
                self.attach("t", Format(FOLDER, ROWS))
                self.assertEqual(self.rows(SHOWN), EXPECTED)
                self.assertEqual(self.rows("SELECT n FROM t WHERE tags = '{}' AND line IS NULL"), [(2,)])
                self.assertEqual(self.rows("SELECT n FROM t WHERE tags IS NOT NULL AND usage ? 'gas'"), [(1,)])

    def test_a_load_gives_them_too(self) -> None:
        (file,) = Parquet(FOLDER, ROWS).data_files()
        self.run_sql(f"COPY t FROM '{file}' (FORMAT parquet, INFER)")
        self.assertEqual(self.rows(SHOWN), EXPECTED)

    def test_a_struct_has_the_fields_of_today(self) -> None:
        table = Iceberg(FOLDER, ROWS)
        table.table.update_schema().rename_column("line.fee", "price").delete_column("line.day").commit()
        table.table.update_schema().add_column(("line", "fee"), LongType()).commit()
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT line::text FROM t WHERE n = 1"), [('{"fee": null, "price": 1.50}',)])

    def test_a_field_has_the_type_of_today(self) -> None:
        rates = pa.table({"rate": pa.array([0.1], pa.float32())})
        table = Iceberg(FOLDER, rates.append_column("line", rates.to_struct_array()))
        table.table.update_schema().update_column("rate", DoubleType()).update_column("line.rate", DoubleType()).commit()
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT line = jsonb_build_object('rate', rate) FROM t"), [(True,)])

    def test_infer_cuts_no_nanoseconds_off_a_list_of_sparks_timestamps(self) -> None:
        (file,) = Parquet(FOLDER, ROWS).data_files()
        self.run_sql("SET TIME ZONE 'Europe/Paris'")
        for nanoseconds in (1000, 1001):
            times = pa.table({"times": pa.array([[nanoseconds]], pa.list_(pa.timestamp("ns")))})
            pq.write_table(times, file, use_deprecated_int96_timestamps=True, store_schema=False)
            load = f"COPY t FROM '{file}' (FORMAT parquet, INFER)"
            if nanoseconds == 1000:
                self.run_sql(load)
            else:
                self.assertRaisesRegex(psycopg.errors.DatatypeMismatch, "only microseconds", self.run_sql, load)
