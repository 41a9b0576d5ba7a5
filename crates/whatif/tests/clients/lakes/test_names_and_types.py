"""Columns are matched by what their format knows them by, and have the values that their writers would show."""

import json
import random
import time
import uuid
from datetime import date, datetime, timedelta, UTC
from decimal import Decimal
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.manifest import DataFile
from pyiceberg.typedef import Record
from pyiceberg.types import LongType

import lake
from lake import FOLDER, Delta, Iceberg, Parquet

NAMES = ["Sales Region", "unit-price", "a.b", "1st", "région", "地域", "id_1000", "a_x20b", "a b", "partition"]
VALUES = [
    pa.array(["North", None, "Süd"]),
    pa.array([7, None, -7], pa.int32()),
    pa.array([2**40, None, 0]),
    pa.array([True, None, False]),
    pa.array([date(1969, 12, 31), None, date(2026, 3, 1)]),
    pa.array([datetime(2026, 3, 1, 12, tzinfo=UTC), None, datetime(1960, 1, 1, tzinfo=UTC)]),
    pa.array([Decimal("-1.50"), None, Decimal("300.00")], pa.decimal128(9, 2)),
]


def folder_of(*tables, **options):
    folder = Path(FOLDER, uuid.uuid4().hex)
    folder.mkdir()
    for number, rows in enumerate(tables):
        pq.write_table(rows, folder / f"{number}.parquet", **options)
    return folder


class IcebergPartitions(lake.LakeTest):
    def assert_reads_as_its_writer(self, table):
        self.run_sql("DROP TABLE IF EXISTS t")
        self.attach("t", table)
        right = table.table.scan().to_arrow().sort_by("n")
        self.assertEqual(self.rows("SELECT * FROM t ORDER BY n"), [tuple(row.values()) for row in right.to_pylist()])
        for name in right.column_names:
            self.assertEqual(self.rows(f'SELECT count(*) FROM t WHERE "{name}" IS NULL'), [(right[name].null_count,)])

    def test_any_name_and_type_through_changes_of_the_partitioning(self):
        choose = random.Random(1)
        for case, name in enumerate(NAMES):
            other = choose.choice([it for it in NAMES if it != name])
            with self.subTest(name=name, other=other):
                rows = pa.table({"n": [1, 2, 3], name: VALUES[case % len(VALUES)], other: choose.choice(VALUES)})
                table = Iceberg(FOLDER, rows, name)
                table.table.update_spec().add_identity(other).commit()
                table.append(rows.set_column(0, "n", [[4, 5, 6]]))
                self.assert_reads_as_its_writer(table)

    def test_a_field_of_format_1_that_was_dropped(self):
        rows = pa.table({"n": [1, 2], "region": ["North", "South"]})
        table = Iceberg(FOLDER, rows)
        table.table = table.catalog.create_table(
            "test.old", rows.schema, f"{table.location}-old", properties={"format-version": "1"}
        )
        table.location += "-old"
        table.table.update_spec().add_identity("region").commit()
        table.append(rows)
        table.table.update_spec().remove_field("region").commit()
        table.append(rows.set_column(0, "n", [[3, 4]]))
        self.assert_reads_as_its_writer(table)

    def test_a_uuid(self):
        tenant = uuid.UUID("7b1f0c52-3d44-4e0a-9c1d-52aa0e6f9b13")
        table = Iceberg(FOLDER, pa.table({"n": [10], "tenant": pa.array([tenant.bytes], pa.uuid())}))
        # PyIceberg cannot group rows by one, so it is told the file's partition.
        old = next(iter(table.table.scan().plan_files())).file
        table.table.delete()
        table.table.update_spec().add_identity("tenant").commit()
        kept = ("content", "file_path", "file_format", "record_count", "file_size_in_bytes")
        new = DataFile.from_args(partition=Record(tenant.bytes), **{key: getattr(old, key) for key in kept})
        new.spec_id = table.table.spec().spec_id
        with table.table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(new)
        self.attach("t", table)
        self.assertEqual(self.rows(f"SELECT * FROM t WHERE tenant = '{tenant}'"), [(10, tenant)])

    def test_a_column_of_a_type_that_the_library_lacks_is_left_out(self):
        nested = pa.table({"n": [1], "place": [b"x"], "tags": [["a"]], "by": [{"a": 1}], "fee": [Decimal("1.5")]})
        table = Iceberg(FOLDER, nested)
        for file in Path(table.path, "metadata").glob("*"):
            # In a manifest the name must keep its length.
            for written in (b'"type":"binary"', b'"type": "binary"'):
                file.write_bytes(file.read_bytes().replace(written, written.replace(b"binary", b"sphere")))
        self.attach("t", table)
        self.assertIn('column "place" is left out, since its type sphere is not supported', self.notices)
        self.assertEqual(self.rows("TABLE t"), [(1, ["a"], {"a": 1}, Decimal("1.5"))])

    def test_a_field_that_a_manifest_lacks_is_an_error(self):
        table = Iceberg(FOLDER, pa.table({"n": [1], "region": ["North"]}), "region")
        (manifest,) = Path(table.path, "metadata").glob("*-m0.avro")
        spoiled = manifest.read_bytes().replace(b'"field-id": 1000', b'"field-id": 1009')
        self.assertNotEqual(spoiled, manifest.read_bytes())
        manifest.write_bytes(spoiled)
        create = f"CREATE EXTERNAL TABLE t STORED AS iceberg LOCATION '{table.table.metadata_location}'"
        self.assert_fails(create, "0A000", "partition")


class DeltaColumns(lake.LakeTest):
    def test_a_name_that_is_merely_alike_is_another_columns(self):
        table = Delta(FOLDER, pa.table({"n": [1], "unit-price": [b"9"]}))
        table.append(pa.table({"n": [2], "unit_price": ["5"]}), schema_mode="merge")
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT n, unit_price FROM t ORDER BY 1"), [(1, None), (2, "5")])

    def test_an_integer_is_what_the_log_says_whatever_its_file_notes(self):
        notes = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
        self.attach("t", Delta(FOLDER, pa.table([[648]], pa.schema([pa.field("month", pa.int64(), metadata=notes)]))))
        self.assertEqual(self.rows("TABLE t"), [(648,)])

    def test_a_partition_column_that_was_widened(self):
        widenings = [
            (pa.array([date(2026, 1, 2)]), "date", "timestamp_ntz", datetime(2026, 1, 2)),
            (pa.array([7], pa.int32()), "integer", "decimal(12,2)", 7),
            (pa.array([Decimal("1.25")]), "decimal(3,2)", "decimal(9,4)", Decimal("1.25")),
        ]
        features = ["typeWidening", "timestampNtz"]
        protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
        protocol |= {"readerFeatures": features, "writerFeatures": features}
        for values, before, after, right in widenings:
            table = Delta(FOLDER, pa.table({"n": [1], "v": values}), "v")
            # deltalake cannot widen a column, so the commit is written as the protocol has it.
            (first,) = Path(table.path, "_delta_log").glob("*.json")
            (metadata,) = (it["metaData"] for it in map(json.loads, first.read_text().splitlines()) if "metaData" in it)
            schema = json.loads(metadata["schemaString"])
            changes = {"delta.typeChanges": [{"fromType": before, "toType": after}]}
            schema["fields"][1] |= {"type": after, "metadata": changes}
            commit = [{"protocol": protocol}, {"metaData": metadata | {"schemaString": json.dumps(schema)}}]
            first.with_name(f"{1:020}.json").write_text("\n".join(map(json.dumps, commit)))
            self.run_sql("DROP TABLE IF EXISTS t")
            self.attach("t", table)
            self.assertEqual(self.rows("SELECT v FROM t"), [(right,)])

    def test_a_partition_value_is_not_rounded(self):
        table = Delta(FOLDER, pa.table({"n": [1], "v": [Decimal("1.25")]}), "v")
        self.attach("t", table)
        (first,) = Path(table.path, "_delta_log").glob("*.json")
        written = first.read_text()
        first.write_text(written.replace('"1.25"', '"12E-1"'))
        self.assertEqual(self.rows("SELECT v FROM t"), [(Decimal("1.2"),)])
        first.write_text(written.replace('"1.25"', '"1239E-3"'))
        self.assert_fails("SELECT v FROM t", "0A000", "not understood")

    def test_a_column_of_a_type_that_the_library_lacks_is_left_out(self):
        def as_vector(text):
            return text and text.replace('"binary"', '{"type":"udt","class":"VectorUDT"}')

        table = Delta(FOLDER, pa.table({"n": [1], "v": [b"x"]}))
        deltalake.DeltaTable(table.location).create_checkpoint()
        (commit,), (checkpoint,) = (Path(table.path, "_delta_log").glob(it) for it in ("*.json", "*.parquet"))
        actions = pq.read_table(checkpoint)
        rows, lines = actions.to_pylist(), list(map(json.loads, commit.read_text().splitlines()))
        for metadata in filter(None, (action.get("metaData") for action in rows + lines)):
            metadata["schemaString"] = as_vector(metadata["schemaString"])
        pq.write_table(pa.Table.from_pylist(rows, actions.schema), checkpoint)
        commit.unlink()
        self.attach("t", table)
        self.assertIn('column "v" is left out, since its type udt is not supported', self.notices)
        checkpoint.unlink()
        commit.write_text("\n".join(map(json.dumps, lines)))
        self.assertEqual(self.rows("TABLE t"), [(1,)])


class LaterColumns(lake.LakeTest):
    def test_a_view_goes_on_without_a_column_that_it_does_not_read(self):
        table = Iceberg(FOLDER, pa.table({"note": [1], "fee": [10], "rate": [3]}))
        self.attach("t", table)
        self.run_sql("CREATE VIEW fees (fee, plans) AS SELECT fee, count(*) FROM t GROUP BY 1")
        needing = ["TABLE t", "SELECT a FROM t AS u (a, b)", "SELECT (SELECT note FROM t) FROM (SELECT 5 AS note) o"]
        needing.append("SELECT fee FROM t NATURAL JOIN (SELECT 5 AS note) o")
        needing.append("SELECT a + 1 FROM (t CROSS JOIN (SELECT 1) o) AS j (a, b)")
        self.run_sql("CREATE VIEW by_place AS SELECT u.b, j.c FROM t AS u (a, b), (t CROSS JOIN (SELECT) o) AS j (a, b, c)")
        for number, query in enumerate(needing):
            self.run_sql(f"CREATE VIEW v{number} AS {query}")
        table.table.update_schema().delete_column("note").commit()
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("TABLE fees"), [(10, 1)])
        self.assertEqual(self.rows("TABLE by_place"), [(10, 3)])
        for number in range(len(needing)):
            self.assert_fails(f"TABLE v{number}", "42703", "note")

    def test_a_default_fills_the_older_rows_in_any_format_of_iceberg(self):
        table = Iceberg(FOLDER, pa.table({"n": [1]}))
        self.attach("t", table)
        table.table.update_schema().add_column("fee", LongType(), default_value=5).commit()
        table.append(pa.table({"n": [2, 3], "fee": [7, None]}))
        self.assertEqual(self.rows("SELECT sum(n) FROM t"), [(6,)])
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("SELECT * FROM t ORDER BY 1"), [(1, 5), (2, 7), (3, None)])

    def test_a_column_of_two_types_stops_only_the_tables_that_have_it(self):
        table = Parquet(FOLDER, pa.table({"fee": [1]}))
        self.attach("t", table)
        table.append(pa.table({"fee": [2], "note": [7]}))
        self.attach("later", table)
        table.append(pa.table({"fee": [4], "note": ["x"]}))
        pq.write_to_dataset(pa.table({"fee": [0], "note": [1]}), table.path, ["note"])
        self.assertEqual(self.rows("SELECT sum(fee) FROM t"), [(7,)])
        for sql in ["TABLE later", "ALTER TABLE t REFRESH COLUMNS"]:
            self.assert_fails(sql, "0A000", '"note" has the types')

    def test_a_half_written_checkpoint_is_passed_over_while_its_commits_are_there(self):
        table = Delta(FOLDER, pa.table({"fee": [1]}))
        table.append(pa.table({"fee": [2]}))
        log = Path(table.path, "_delta_log")
        (log / f"{1:020}.checkpoint.parquet").write_bytes(b"PAR1" + bytes(99))
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT sum(fee) FROM t"), [(3,)])
        (log / f"{0:020}.json").rename(log / f"{2:020}.json")
        self.assertRaises(lake.psycopg.Error, self.rows, "TABLE t")

    def test_broken_checkpoints_are_passed_over_down_to_a_whole_one(self):
        for has_second_part in [True, False]:
            table = Delta(FOLDER, pa.table({"fee": [1]}))
            deltalake.DeltaTable(table.path).create_checkpoint()
            table.append(pa.table({"fee": [2]}))
            table.append(pa.table({"fee": [4]}))
            log = Path(table.path, "_delta_log")
            first, last, whole = (log / name for name in [f"{0:020}.json", f"{3:020}.json", f"{0:020}.checkpoint.parquet"])
            actions = pq.read_table(whole)
            for part, rows in enumerate([actions[:1], actions[1:]][: 1 + has_second_part], 1):
                pq.write_table(rows, log / f"{0:020}.checkpoint.{part:010}.{2:010}.parquet")
            # With these, the later commits would pass for a whole log.
            last.write_text("\n".join(line for line in first.read_text().splitlines() if "add" not in json.loads(line)))
            for gone in [first, whole, log / "_last_checkpoint"]:
                gone.unlink()
            for version in [1, 2]:
                (log / f"{version:020}.checkpoint.parquet").write_bytes(b"PAR1" + bytes(99))
            if has_second_part:
                self.attach("t", table)
                self.assertEqual(self.rows("SELECT sum(fee) FROM t"), [(7,)])
            else:
                self.assertRaises(lake.psycopg.Error, self.attach, "u", table)

    def test_a_schedule_follows_a_rename(self):
        table = Iceberg(FOLDER, pa.table({"fee": [10], "rate": [3]}))
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(fee) FROM t")
        table.table.update_schema().rename_column("fee", "price").commit()
        table.table.update_schema().rename_column("rate", "toll").commit()
        table.append(pa.table({"price": [20], "toll": [4]}))
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.run_sql("ALTER CAPTURE total REFRESH EVERY '1 second'")
        deadline = time.monotonic() + 60
        while self.rows("TABLE total") == [(10,)] and time.monotonic() < deadline:
            time.sleep(0.05)
        self.assertEqual(self.rows("TABLE total"), [(30,)])


class Period(pa.ExtensionType):
    """As pandas writes it."""

    def __init__(self, freq):
        self.freq = freq
        super().__init__(pa.int64(), "pandas.period")

    def __arrow_ext_serialize__(self):
        return json.dumps({"freq": self.freq}).encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, _, serialized):
        return cls(json.loads(serialized)["freq"])


class ParquetFiles(lake.LakeTest):
    def assert_both_give(self, folder, query, right):
        """`query` is asked of an external table, and of what INFER loads."""
        self.run_sql("DROP TABLE IF EXISTS t, loaded")
        self.run_sql(f"CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{folder}'")
        self.run_sql(f"COPY loaded FROM '{folder}' (FORMAT parquet, INFER)")
        for name in ("t", "loaded"):
            self.assertEqual(self.rows(query.format(name)), right, name)

    def test_numbers_beside_a_file_of_floats_keep_their_digits(self):
        exact = [(8949020000012345671, pa.int64()), (16777217, pa.int32())]
        for value, ty in [*exact, (Decimal("12345678901234567.89"), pa.decimal128(19, 2))]:
            for floats in (pa.float32(), pa.float64()):
                files = [pa.table({"v": pa.array([value], ty)}), pa.table({"v": pa.array([0.5], floats)})]
                for folder in (folder_of(*files), folder_of(*reversed(files))):
                    self.assert_both_give(folder, "SELECT v FROM {} ORDER BY 1", [(0.5,), (value,)])

    def test_floats_beside_small_integers_are_loaded_as_floats(self):
        folder = folder_of(pa.table({"v": [2**53]}), pa.table({"v": [float("inf")]}))
        self.run_sql(f"COPY t FROM '{folder}' (FORMAT parquet, INFER)")
        self.assertEqual(self.rows("SELECT v FROM t ORDER BY 1"), [(2**53,), (float("inf"),)])

    def test_floats_stay_floats_beside_a_footer_without_a_range(self):
        floats = pa.table({"v": [float("inf")]})
        others = [([], pa.int64()), ([None], pa.int64()), ([7], pa.int64())]
        for values, ty in (*others, ([None], pa.decimal128(9, 2)), ([8], pa.uint64())):
            folder = folder_of(pa.table({"v": pa.array(values, ty)}), floats, write_statistics=values != [7])
            self.run_sql(f"DROP TABLE IF EXISTS t; COPY t FROM '{folder}' (FORMAT parquet, INFER)")
            self.assertEqual(self.rows("SELECT max(v) FROM t"), [(float("inf"),)])
        folder = folder_of(pa.table({"v": [2**53 + 1]}), pa.table({"v": [0.5]}), write_statistics=False)
        self.assert_both_give(folder, "SELECT max(v) FROM {}", [(2**53 + 1,)])

    def test_an_instant_that_was_written_for_spark_stays_one(self):
        start, paris = datetime(2026, 10, 25, 0, 50, tzinfo=UTC), pa.timestamp("ns", "Europe/Paris")
        end = start + timedelta(minutes=20)
        folder = folder_of(pa.table({"at": pa.array([start, end], paris)}), flavor="spark")
        self.assert_both_give(folder, "SELECT at FROM {} ORDER BY 1", [(start,), (end,)])

    def test_integers_that_stand_for_something_else_are_not_taken_for_numbers(self):
        def periods(freq, *counts):
            return pa.table({"v": pa.ExtensionArray.from_storage(Period(freq), pa.array(counts))})

        for freq, shown in (("M", "2026-03"), ("Q-DEC", "2138Q3"), ("Y-DEC", "2644"), ("D", date(1971, 11, 6))):
            folder = folder_of(periods(freq, 674, -1, None))
            self.assert_both_give(folder, f"SELECT v FROM {{}} WHERE v = '{shown}'", [(shown,)])
        in_spark = json.dumps({"fields": [{"name": "v", "type": "interval day to second"}]})
        talk = pa.table({"v": [90_000_000]}, metadata={"org.apache.spark.sql.parquet.row.metadata": in_spark})
        self.run_sql("CREATE TABLE texts (v text)")
        for rows, ty in ((periods("W-SUN", 2930), "pandas.period"), (talk, "interval")):
            self.assert_fails(f"COPY texts FROM '{folder_of(rows)}' (FORMAT parquet)", "0A000", ty)

    def test_an_index_that_pandas_keeps_in_the_footer_is_a_column(self):
        index = {"kind": "range", "name": "id", "start": 110, "stop": 100, "step": -2}
        spaced = pa.table({"fee": range(5)}, metadata={"pandas": json.dumps({"index_columns": [index]})})
        folder = folder_of(pa.table({"fee": [9], "id": [7]}), spaced, row_group_size=2)
        right = [(110 - 2 * fee, fee) for fee in range(5)] + [(7, 9)]
        self.assert_both_give(folder, "SELECT id, fee FROM {} ORDER BY fee", right)
        self.assert_both_give(folder, "SELECT count(*) FROM {} WHERE id = 104", [(1,)])

    def test_such_an_index_does_not_count_in_files_that_were_partitioned_since(self):
        index = {"kind": "range", "name": "id", "start": 101, "stop": 102, "step": 1}
        notes = {"index_columns": [index], "columns": [{"name": "month"}, {"name": "fee"}]}
        rows = pa.table({"month": [1, 2], "fee": [10, 30]}, metadata={"pandas": json.dumps(notes)})
        self.attach("t", Parquet(FOLDER, rows, "month"))
        self.assert_fails("SELECT id FROM t", "42703")


class Folders(lake.LakeTest):
    def add(self, table, folder):
        Path(table.path, folder).mkdir()
        pq.write_table(pa.table({"n": [1]}), f"{table.path}/{folder}/a.parquet")

    def test_a_column_keeps_its_type_while_that_holds_all_folders(self):
        table = Parquet(FOLDER, pa.table({"n": [1], "month": [12]}), "month")
        self.attach("t", table)
        self.run_sql("CREATE VIEW v AS TABLE t; CREATE CAPTURE total AS SELECT sum(month) FROM t")
        self.add(table, "month=01")
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual((self.rows("SELECT month FROM v WHERE month < 5"), self.rows("TABLE total")), ([(1,)], [(13,)]))
        self.attach("texts", table)
        Path(table.path, "month=01/a.parquet").unlink()
        self.assertEqual(self.rows("SELECT month FROM texts"), [("12",)])
        self.add(table, "month=1.5")
        self.assert_fails("TABLE t", "55000", "another type")

    def test_a_folder_keeps_its_value_beside_files_that_store_a_narrower_one(self):
        for name, values in [("a", [Decimal("0.5"), Decimal("0.25")]), ("b", [date(2026, 3, 1), datetime(2026, 3, 2, 10, 30)])]:
            table = Parquet(FOLDER, pa.table({"n": [1], "x": values[:1]}))
            table.partition_by = "x"
            table.append(pa.table({"n": [2], "x": values[1:]}))
            self.attach(name, table)
            self.assertEqual(self.rows(f"SELECT x FROM {name} WHERE n = 2"), [(values[1],)])
            self.assert_fails(f"COPY loaded FROM '{table.path}' (FORMAT parquet, INFER)", "42804", "in the folder x=")

    def test_a_float_stays_one_beside_a_folder_that_it_holds(self):
        table = Parquet(FOLDER, pa.table({"n": [1], "x": [float("inf")]}))
        self.attach("t", table)
        table.partition_by = "x"
        table.append(pa.table({"n": [2], "x": [0.1 + 0.2]}))
        self.assertEqual(self.rows("SELECT x FROM t ORDER BY n"), [(float("inf"),), (0.1 + 0.2,)])

    def test_a_later_folder_loses_neither_its_offset_nor_what_tells_it_apart(self):
        for first, later in (("2024-01-01 06:00:00", "2024-01-01 10:00:00+02:00"), ("7", "007")):
            table = Parquet(FOLDER, pa.table({"n": [1], "k": [first]}), "k")
            self.run_sql("DROP TABLE IF EXISTS t")
            self.attach("t", table)
            self.add(table, f"k={later}")
            self.assert_fails("TABLE t", "55000", "another type")

    def test_a_date_and_a_word_are_no_instant(self):
        self.attach("t", Parquet(FOLDER, pa.table({"n": [1], "batch": ["2026-01-31 East"]}), "batch"))
        self.assertEqual(self.rows("SELECT batch FROM t"), [("2026-01-31 East",)])

    def test_two_spellings_of_a_fraction_are_not_made_one_value(self):
        table = Parquet(FOLDER, pa.table({"n": [1], "app": ["1.1"]}), "app")
        self.attach("t", table)
        self.add(table, "app=1.10")
        self.assert_fails("TABLE t", "55000", "another type")
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("SELECT DISTINCT app FROM t ORDER BY 1"), [("1.1",), ("1.10",)])

    def test_each_statement_tells_of_a_later_file_that_is_left_out(self):
        table = Parquet(FOLDER, pa.table({"n": [1]}))
        self.attach("t", table)
        Path(table.path, "_SUCCESS").write_text("done")
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        self.assertNotIn("_SUCCESS", " ".join(self.notices))
        self.add(table, "_late")
        for statement in ("TABLE t", "REFRESH CAPTURE total"):
            self.notices.clear()
            self.run_sql(statement)
            self.assertIn("_late/a.parquet", " ".join(self.notices), statement)


class Nanoseconds(lake.LakeTest):
    LAST = "2026-01-31 23:59:59.999999"

    def instants(self, last_digits: str) -> pa.Table:
        return pa.table({"until": pa.array([self.LAST + last_digits]).cast(pa.timestamp("ns"))})

    def test_they_are_rounded_down_in_rows_bounds_and_folders(self) -> None:
        by_folder = folder_of()
        (by_folder / f"until={self.LAST}999").mkdir()
        pq.write_table(pa.table({"n": [1]}), by_folder / f"until={self.LAST}999/0.parquet")
        of_spark = folder_of(self.instants("999"), use_deprecated_int96_timestamps=True)
        for case, folder in enumerate([folder_of(self.instants("999")), of_spark, by_folder]):
            self.run_sql(f"CREATE EXTERNAL TABLE lake{case} STORED AS parquet LOCATION '{folder}'")
            self.run_sql(f"CREATE TABLE loaded{case} (until timestamp, n integer)")
            self.run_sql(f"COPY loaded{case} FROM '{folder}' (FORMAT parquet, FILL_MISSING)")
            for table in (f"lake{case}", f"loaded{case}"):
                self.assertEqual(self.rows(f"SELECT until::text FROM {table} WHERE until < '2026-02-01'"), [(self.LAST,)])
            self.assert_fails(f"COPY inferred FROM '{folder}' (FORMAT parquet, INFER)", "42804", "microseconds")

    def test_infer_takes_them_only_if_they_are_zero(self) -> None:
        far = pa.table({"until": pa.array([datetime(9999, 12, 31, 23, 59, 59, 999999), None])})
        for rows, is_int96 in [(self.instants("000"), False), (self.instants("000"), True), (far, True)]:
            folder = folder_of(rows, use_deprecated_int96_timestamps=is_int96)
            self.run_sql(f"COPY inferred FROM '{folder}' (FORMAT parquet, INFER)")
        self.assertEqual(self.rows("SELECT count(until), min(until)::text FROM inferred"), [(3, self.LAST)])
        times = folder_of(pa.table({"at": pa.array([1], pa.time64("ns"))}))
        self.assert_fails(f"COPY times FROM '{times}' (FORMAT parquet, INFER)", "42804", "microseconds")
