"""Deleted rows, changed columns and expired snapshots, which each format has in its own way."""

import json
import os
import shutil
import struct
import tempfile
import time
import uuid
from datetime import date, datetime, UTC
from decimal import Decimal
from pathlib import Path
from unittest import mock

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest
from pyiceberg.transforms import MonthTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, StringType

import lake
from lake import FOLDER, S3, Delta, Iceberg, Parquet

ALL_TYPES = pa.table(
    {
        "truth": [True, None],
        "small": pa.array([-7, None], pa.int16()),
        "big": [2**62, None],
        "single": pa.array([0.5, None], pa.float32()),
        "double": [0.1, None],
        "wide": pa.array([Decimal("-12345678901234567890.123"), None], pa.decimal128(30, 3)),
        "amount": pa.array([Decimal("-1.50"), None], pa.decimal128(12, 2)),
        "Text": ["né'e", None],
        "tags": [[1, 2], None],
        "day": [date(1969, 12, 31), None],
        "moment": [datetime(2026, 3, 1, 12, 0, 0, 250), None],
        "instant": [datetime(2026, 3, 1, 12, tzinfo=UTC), None],
    }
)
RERUN = "WHAT IF (DELETE FROM t WHERE n = 0) SELECT * FROM total"


def numbers(*ranged):
    return pa.table({"n": pa.array(range(*ranged), pa.int32())})


class Types(lake.LakeTest):
    def test_values_come_back_as_they_went_also_from_partitions(self):
        names = ALL_TYPES.column_names
        expected = [tuple(row.values()) for row in ALL_TYPES.to_pylist()]
        partitions = [None, "truth", "small", "big", "Text", "day", "moment", "instant"]
        for Format, partition_by in [(Parquet, None), *((f, p) for f in (Iceberg, Delta) for p in partitions)]:
            with self.subTest(Format=Format, partition_by=partition_by):
                self.run_sql("DROP TABLE IF EXISTS t")
                raw = pa.array([b"xyz", None], pa.binary(3 if Format is Parquet else -1))
                self.attach("t", Format(FOLDER, ALL_TYPES.append_column("raw", raw), partition_by))
                self.assertEqual(sum('column "raw" is left out' in notice for notice in self.notices), 1)
                self.notices.clear()
                self.assertEqual(self.rows("SELECT * FROM t ORDER BY 1"), expected)
                for name in names:
                    cast = "::bigint[]" if name == "tags" else ""
                    found = self.reader.execute(
                        f'SELECT count(*) FROM t WHERE "{name}" = %s{cast}', [ALL_TYPES[name][0].as_py()]
                    )
                    self.assertEqual(found.fetchone(), (1,), name)

    def test_uuids_and_times_of_day(self):
        row = (uuid.UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7"), datetime(2026, 1, 1, 23, 59, 1, 5).time())
        rows = pa.table({"id": pa.array([row[0].bytes, bytes([1] * 16)], pa.uuid()), "at": [row[1]] * 2})
        for Format in (Parquet, Iceberg):
            self.attach(Format.__name__, Format(FOLDER, rows))
            self.assertEqual(
                self.rows(f"SELECT * FROM {Format.__name__} WHERE id = '{row[0]}' AND at > '23:00'"), [row]
            )

    def test_a_table_is_refused_where_it_is_missing_or_not_allowed(self):
        for stored_as in ("parquet", "iceberg", "delta"):
            create = f"CREATE EXTERNAL TABLE t STORED AS {stored_as} LOCATION "
            self.assert_fails(create + f"'{self.enterContext(tempfile.TemporaryDirectory())}'", "42501")
            self.assert_fails(create + f"'{FOLDER}/none'", "58P01")
            self.assert_fails(create + f"'{S3}/none'", "58P01")
        for Format in (Iceberg, Delta):
            location = Format(S3, numbers(3)).location
            self.assert_fails(
                f"CREATE EXTERNAL TABLE t STORED AS parquet LOCATION '{location}'", "0A000", Format.__name__
            )


class Refreshing(lake.LakeTest):
    def test_only_the_files_that_have_changed_are_read(self):
        def day(number):
            return numbers(3000).append_column("day", pa.array([number] * 3000))

        for Format in (Parquet, Iceberg, Delta):
            with self.subTest(Format=Format):
                table = Format(FOLDER, pa.concat_tables(map(day, range(1, 10))), "day")
                self.run_sql("DROP TABLE IF EXISTS t")
                self.attach("t", table, "DISTRIBUTED BY (n)")
                self.run_sql(
                    "CREATE OR REPLACE CAPTURE total AS SELECT sum(n * day) FROM t ALLOW (DELETE FROM t BY (day))"
                )
                table.append(day(10))
                if Format is not Parquet:
                    table.delete("day", 1)
                self.notices.clear()
                self.run_sql("REFRESH CAPTURE total")
                removed = 0 if Format is Parquet else 3000
                self.assertRegex(" ".join(self.notices), rf"incrementally: .*t \+3000 -{removed}; .* [1-9]\d* patched")
                days = range(1 if Format is Parquet else 2, 11)
                self.assertEqual(self.rows("SELECT * FROM total"), [(sum(range(3000)) * sum(days),)])

    def test_a_capture_is_made_afresh_if_the_removed_files_are_gone(self):
        table = Parquet(FOLDER, numbers(90_000).append_column("day", pa.array(list(range(9)) * 10_000)), "day")
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT count(*) FROM t ALLOW (DELETE FROM t BY (day))")
        shutil.rmtree(f"{table.path}/day=0")
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual(self.rows("SELECT * FROM total"), [(80_000,)])
        self.assertIn("afresh", " ".join(self.notices))


class Rights(lake.LakeTest):
    def test_only_an_administrator_names_a_location_and_others_may_be_given_the_table(self):
        table = Parquet(FOLDER, numbers(3))
        self.attach("t", table)
        self.run_sql("CREATE USER ann PASSWORD 'secret'")
        self.run_sql(f"GRANT ALL ON SCHEMA {self.schema} TO ann")
        self.reader = self.enterContext(lake.connect(lake.NODES[0], user="ann", password="secret"))
        self.reader.execute(f"SET search_path = {self.schema}")
        self.assert_fails(f"CREATE EXTERNAL TABLE own STORED AS parquet LOCATION '{table.location}'", "42501")
        self.assert_fails("SELECT * FROM t", "42501")
        self.assert_fails(f"COPY (SELECT 1) TO '{FOLDER}/own.csv'", "42501")
        self.assert_fails(f"COPY own FROM '{table.location}' (FORMAT parquet, INFER)", "42501")
        self.run_sql("GRANT SELECT ON t TO ann")
        self.assertEqual(self.rows("SELECT count(*) FROM t"), [(3,)])
        self.assertEqual(self.rows("SELECT stored_as, location FROM whatif.tables"), [("parquet", None)])
        self.assert_fails("ALTER TABLE t REFRESH COLUMNS", "42501")
        self.reader.execute("BEGIN; CREATE TABLE late AS SELECT * FROM t")
        self.run_sql("REVOKE SELECT ON t FROM ann")
        self.assert_fails("COMMIT", "42501")
        self.run_sql("ALTER TABLE t OWNER TO ann")
        self.reader.execute("CREATE TABLE copied AS SELECT * FROM t")
        self.assertEqual(self.rows("SELECT count(*) FROM copied"), [(3,)])

    def test_no_path_is_told_without_the_right_to_the_table(self):
        table = Delta(FOLDER, pa.table({"n": [1], "name": ["hidden"]}), "name")
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        self.run_sql("CREATE USER bob PASSWORD 'secret'")
        self.run_sql("CREATE VIEW v AS SELECT n FROM t; GRANT SELECT ON v, total TO bob")
        self.run_sql(f"GRANT USAGE ON SCHEMA {self.schema} TO bob")
        self.reader.execute("SET ROLE bob")
        self.assertEqual(self.rows("TABLE v"), [(1,)])
        for spoil in (lambda: os.remove(table.data_files()[0]), lambda: shutil.rmtree(table.path)):
            spoil()
            self.assertEqual(self.rows("TABLE total"), [(1,)])
            for sql, sqlstate in (("TABLE v", "58P01"), ("TABLE t", "42501"), (RERUN, "42501")):
                self.assertNotIn(FOLDER, self.assert_fails(sql, sqlstate))

    def test_a_location_with_credentials_is_refused_and_not_repeated(self):
        create = "CREATE EXTERNAL TABLE t STORED AS delta LOCATION 's3://key:sec/ret@lake/t'"
        self.assertNotIn("sec/ret", self.assert_fails(create, "0A000", "credentials"))


class Upkeep(lake.LakeTest):
    def test_a_schedule_and_a_purge_follow_the_lake_and_a_clone_does_not(self):
        table = Delta(FOLDER, numbers(4))
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        self.run_sql("CREATE CAPTURE signed CLONE total")
        self.run_sql("ALTER CAPTURE total REFRESH EVERY '1 second'")
        # By then the schedule has found nothing new once.
        time.sleep(1.5)
        table.append(numbers(4, 5))
        deadline = time.time() + 60
        while self.rows("TABLE total") != [(10,)]:
            self.assertLess(time.time(), deadline)
            time.sleep(0.1)
        self.assertEqual(self.rows("WHAT IF (DELETE FROM t WHERE n = 1) TABLE signed"), [(5,)])
        self.run_sql("DROP CAPTURE signed, total")
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        table.delete("n", 3)
        self.run_sql("PURGE TABLE t")
        self.assertEqual(self.rows(RERUN), [(7,)])
        self.assertEqual(self.rows("SELECT count(*) FROM t"), [(4,)])

    def test_a_failed_refresh_is_recorded_without_its_path(self):
        table = Parquet(FOLDER, pa.table({"n": [1], "name": ["hidden"]}), "name")
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        Path(table.data_files()[0]).write_bytes(b"no Parquet at all")
        self.run_sql("ALTER CAPTURE total REFRESH EVERY '1 second'")
        recorded = (
            f"SELECT refresh_error FROM whatif.captures WHERE name = '{self.schema}.total' AND refresh_error > ''"
        )
        deadline = time.time() + 60
        while not self.rows(recorded):
            self.assertLess(time.time(), deadline)
            time.sleep(0.1)
        self.assertEqual(self.rows(recorded), [("could not read the file (22P04)",)])

    def test_why_not_and_the_catalog_see_it_as_any_table(self):
        self.attach("t", Iceberg(FOLDER, numbers(9)))
        self.run_sql("CREATE CAPTURE large AS SELECT n FROM t WHERE n > 5 ALLOW (WHY NOT)")
        self.assertIn("n > 5", str(self.rows("WHY NOT large WHERE n = 2")))
        columns = f"SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = '{self.schema}'"
        self.assertEqual(self.rows(f"{columns} AND table_name = 't'"), [("n", "integer")])


class ParquetFolders(lake.LakeTest):
    def test_its_rows_are_those_that_copy_loads(self):
        paris = pa.array([datetime(2026, 3, 1, 23, 30, tzinfo=UTC)], pa.timestamp("s", "Europe/Paris"))
        half, kind = pa.array([9.99], pa.float32()).cast(pa.float16()), pa.array(["a"]).dictionary_encode()
        rows = pa.table({"at": paris, "half": half, "kind": kind, "born": [date(1000, 1, 6)], "part": ["a#b?c"]})
        table = Parquet(S3, rows.replace_schema_metadata({"org.apache.spark.legacyDateTime": ""}), "part")
        table.files.open_output_stream(f"{table.path}/_SUCCESS").close()
        self.attach("t", table)
        self.run_sql(f"COPY twin FROM '{table.location}' (FORMAT parquet, INFER)")
        self.assertEqual(self.rows("SELECT * FROM t WHERE born = '1000-01-01'"), self.rows("TABLE twin"))

    def test_a_file_may_spell_a_name_otherwise_and_may_not_be_empty(self):
        table = Parquet(FOLDER, pa.table({"Fee": [1]}))
        self.attach("t", table)
        pq.write_table(pa.table({"fee": [2]}), f"{table.path}/-first.parquet")
        self.assertEqual(self.rows('SELECT sum("Fee") FROM t'), [(3,)])
        Path(table.path, "-first.parquet").write_bytes(b"")
        self.assert_fails("TABLE t", "58P01", "-first.parquet is empty")

    def test_an_empty_file_that_may_have_been_data_is_an_error(self) -> None:
        for case, (full, empty) in enumerate([
            ("000000_0", "000001_0"),
            ("000000_0", "000000_0_copy_1"),
            ("000000_0", "READY"),
            ("part-9", "part-10"),
            ("9", "10"),
            ("uk_2026", "fr_2026"),
            ("uk_2026", "fr.parquet"),
            ("uk_2026", "day=2/_unassigned"),
            ("sales.20260301", "sales.20260302"),
            ("north.20260301", "south.20260301"),
            ("north.parquet.1", "south.parquet.2"),
            ("sales.north", "sales.south"),
            ("sales_2026_Q1", "sales_2026_Q2"),
            ("a.parq", "part.parq"),
            ("a.parquet", "b.PARQ"),
        ]):  # fmt: skip
            table = Parquet(FOLDER, numbers(1))
            Path(*table.data_files()).rename(Path(table.path, full))
            for marker in ("_SUCCESS", ".done", "1_$folder$", "_started_1"):
                Path(table.path, marker).touch()
            self.attach(f"t{case}", table)
            self.assertEqual(self.rows(f"TABLE t{case}"), [(0,)])
            Path(table.path, empty).parent.mkdir(exist_ok=True)
            Path(table.path, empty).touch()
            self.assert_fails(f"TABLE t{case}", "58P01", f"{empty} is empty")
            self.assert_fails(f"COPY loaded FROM '{table.path}' (FORMAT parquet, INFER)", "58P01", f"{empty} is empty")

    def test_an_empty_file_without_the_ending_of_all_data_is_a_marker(self) -> None:
        table = Parquet(FOLDER, numbers(1))
        for marker in ("READY", "_DONE", "done.flag", "done.20260301", "2026", "rows.parquet.done"):
            Path(table.path, marker).touch()
        self.attach("t", table)
        self.assertEqual(self.rows("TABLE t"), [(0,)])

    def test_a_page_with_a_wrong_checksum_is_an_error(self):
        table = Parquet(FOLDER, numbers(1))
        (file,) = map(Path, table.data_files())
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        pq.write_table(pa.table({"note": ["right"]}), file, write_page_checksum=True, **plain)
        file.write_bytes(file.read_bytes().replace(b"right", b"wrong"))
        self.attach("t", table)
        self.assert_fails("TABLE t", "22P04", file.name)

    def test_columns_are_those_of_all_files_and_folders(self):
        table = Parquet(FOLDER, numbers(1).append_column("day", pa.array(["2026-01-31"])), "day")
        table.append(pa.table({"note": ["new"], "n": [2**40], "day": ["2026-02-01"]}))
        self.attach("t", table)
        self.assertEqual(
            self.rows("SELECT * FROM t ORDER BY n"), [(0, None, date(2026, 1, 31)), (2**40, "new", date(2026, 2, 1))]
        )
        table.append(pa.table({"n": ["text"], "day": ["2026-02-02"]}))
        self.assert_fails("SELECT * FROM t", "0A000", 'column "n"')

    def test_a_folder_gives_its_value_wherever_it_is_and_whatever_its_name(self):
        table = Parquet(FOLDER, numbers(1).append_column("_part", pa.array([3])), "_part")
        Path(table.path, "_part=4/batch").mkdir(parents=True)
        pq.write_table(numbers(1, 2), f"{table.path}/_part=4/batch/rows.parquet")
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT * FROM t ORDER BY 1"), [(0, 3), (1, 4)])

    def test_a_large_file_is_shared_out_by_row_groups(self):
        table = Parquet(FOLDER, numbers(1))
        pq.write_table(numbers(1, 3_000_000), f"{table.path}/large.parquet", row_group_size=70_001, compression="none")
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT count(*), sum(n) FROM t"), [(3_000_000, sum(range(3_000_000)))])
        self.assertEqual(
            self.rows("SELECT n FROM t WHERE n IN (0, 1234567, 2999999) ORDER BY 1"), [(0,), (1234567,), (2999999,)]
        )

    def test_only_the_columns_and_row_groups_that_are_needed_are_read(self):
        table = Parquet(FOLDER, numbers(2000).append_column("note", pa.array(map(str, range(2000)))))
        (file,) = table.data_files()
        footer = pq.read_metadata(file)
        with open(file, "r+b") as spoiled:
            chunk = footer.row_group(1).column(1)
            spoiled.seek(chunk.dictionary_page_offset)
            spoiled.write(b"\xff" * chunk.total_compressed_size)
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t ALLOW (DELETE FROM t BY (n))")
        self.assertEqual(self.rows("SELECT note FROM t WHERE n = 7"), [("7",)])
        self.assert_fails("SELECT max(note) FROM t", "22P04", Path(file).name)


class IcebergTables(lake.LakeTest):
    def add_deletions(self, table, content, rows):
        """PyIceberg deletes by rewriting files. This commits a file of deletions, as Spark and Flink do."""
        path = Path(table.path, f"deletions-{len(table.data_files())}.parquet")
        pq.write_table(rows, path)
        file = manifest.DataFile.from_args(
            content=content,
            file_path=str(path),
            file_format=manifest.FileFormat.PARQUET,
            partition=Record(),
            record_count=len(rows),
            file_size_in_bytes=path.stat().st_size,
            equality_ids=[1] if content == manifest.DataFileContent.EQUALITY_DELETES else None,
        )
        file.spec_id = 0
        writer, meta = manifest.ManifestWriterV2, manifest.ManifestWriterV2._meta.fget
        with (
            mock.patch.object(writer, "content", lambda _: manifest.ManifestContent.DELETES),
            mock.patch.object(writer, "_meta", property(lambda it: meta(it) | {"content": "deletes"})),
            table.table.transaction() as transaction,
            transaction.update_snapshot().fast_append() as append,
        ):
            append.append_data_file(file)

    def test_rows_deleted_by_position_are_gone_and_by_equality_refused(self):
        table = Iceberg(FOLDER, numbers(0))
        table.table.transaction().set_properties({"write.parquet.row-group-limit": 100}).commit_transaction()
        table.append(numbers(1000))
        (file,) = table.table.inspect.files()["file_path"].to_pylist()
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT count(*), sum(n) FROM t")
        for rows in ([0, 5, *range(100, 200), 999], [5, 6, 250]):
            positions = pa.table({"file_path": [file] * len(rows), "pos": rows})
            self.add_deletions(table, manifest.DataFileContent.POSITION_DELETES, positions)
            left = table.table.scan().to_arrow()["n"].to_pylist()
            self.assertEqual(self.rows("SELECT n FROM t ORDER BY 1"), [(n,) for n in left])
            self.assertEqual(self.rows("SELECT count(*) FROM t"), [(len(left),)])
            self.run_sql("REFRESH CAPTURE total")
            self.assertEqual(self.rows("SELECT * FROM total"), [(len(left), sum(left))])
        self.assertEqual(len(left), 895)
        self.add_deletions(table, manifest.DataFileContent.EQUALITY_DELETES, numbers(3))
        self.assert_fails("SELECT count(*) FROM t", "0A000", "equality")

    def test_columns_go_by_their_ids(self):
        table = Iceberg(
            S3, pa.table({"n": pa.array([1], pa.int32()), "a": ["a1"], "b": ["b1"], "day": [date(2026, 1, 5)]})
        )
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT max(b) FROM t")
        self.run_sql("CREATE VIEW v AS SELECT n FROM t")
        table.table.update_schema().delete_column("b").update_column("n", LongType()).commit()
        table.table.update_schema().rename_column("a", "b").commit()
        table.table.update_schema().add_column("a", StringType()).commit()
        self.assertTrue(self.is_stale("total"))
        table.append(pa.table({"n": [2**40], "b": ["b2"], "day": [date(2026, 2, 5)], "a": ["a2"]}))
        self.assertEqual(self.rows("SELECT count(day) FROM t"), [(2,)])
        for column, change in (("n", "another type"), ("a", "renamed"), ("b", "dropped")):
            self.assert_fails(f"SELECT {column} FROM t", "55000", change)
        self.assert_fails("REFRESH CAPTURE total", "55000", "dropped")
        self.assertEqual(self.rows(RERUN), [("b1",)])
        self.assert_fails("ALTER TABLE t REFRESH COLUMNS", "2BP01", '"n"')
        self.run_sql("DROP VIEW v; ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("SELECT n, a, b FROM t ORDER BY n"), [(1, None, "a1"), (2**40, "a2", "b2")])
        self.assertEqual(self.rows("SELECT n FROM t WHERE a IS NULL AND b = 'a1' AND n < 2"), [(1,)])
        self.assertEqual(self.rows(RERUN), [("b1",)])
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual(self.rows("SELECT * FROM total"), [("b2",)])

    def test_files_that_were_added_as_they_are_go_by_the_name_mapping(self):
        table = Iceberg(FOLDER, pa.table({"day": [date(2026, 1, 5)]}))
        table.table.update_spec().add_field("day", MonthTransform(), "month").commit()
        pq.write_table(pa.table({"day": [date(2026, 2, 5)]}), f"{table.path}/added.parquet")
        table.table.add_files([f"{table.path}/added.parquet"])
        table.table.update_schema().rename_column("day", "since").commit()
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT since FROM t ORDER BY 1"), [(date(2026, 1, 5),), (date(2026, 2, 5),)])

    def test_an_expired_snapshot_is_read_until_its_files_go(self):
        table = Iceberg(S3, numbers(0))
        self.attach("t", table)
        self.assertEqual(self.rows("SELECT count(*) FROM t"), [(0,)])
        table.append(numbers(5))
        self.run_sql("CREATE CAPTURE total AS SELECT count(*) FROM t ALLOW (INSERT INTO t)")
        (first,) = table.data_files()
        captured = table.table.current_snapshot().snapshot_id
        table.append(numbers(5))
        self.assertEqual(self.rows(RERUN), [(4,)])
        table.table.maintenance.expire_snapshots().by_id(captured).commit()
        self.assertEqual(self.rows(RERUN), [(4,)])
        table.table.overwrite(pa.concat_tables([numbers(5)] * 2))
        table.files.delete_file(first)
        for needs_it in (
            RERUN,
            "SELECT * FROM sources('total', 't', 'true')",
            "ALTER CAPTURE total ALLOW (DELETE FROM t)",
        ):
            self.assert_fails(needs_it, "WI001")
        self.assertEqual(self.rows("WHAT IF (INSERT INTO t VALUES (1)) SELECT * FROM total"), [(6,)])
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual(self.rows(RERUN), [(8,)])

    def test_a_pinned_file_that_was_written_again_has_changed_even_if_it_looks_alike(self):
        table = Iceberg(FOLDER, numbers(3))
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT count(*) FROM t")
        os.utime(table.data_files()[0], (time.time() + 1,) * 2)
        self.assert_fails(RERUN, "WI001", "changed")
        self.run_sql("REFRESH CAPTURE total")
        self.assertNotIn("nothing that it reads had changed", " ".join(self.notices))
        self.assertEqual(self.rows(RERUN), [(2,)])

    def test_metadata_in_doubt_is_refused(self):
        table = Iceberg(FOLDER, numbers(3))
        current = Path(table.table.metadata_location)
        shutil.copy(current, current.with_name(current.name[:6] + "rival.metadata.json"))
        self.assert_fails(f"CREATE EXTERNAL TABLE t STORED AS iceberg LOCATION '{table.attached_at}'", "0A000", "rival")
        self.run_sql(f"CREATE EXTERNAL TABLE t STORED AS iceberg LOCATION '{current}'")
        self.assertEqual(self.rows("SELECT count(*) FROM t"), [(3,)])


class DeltaTables(lake.LakeTest):
    def actions(self, table):
        logs = sorted(Path(table.path, "_delta_log").glob("*.json"))
        lines = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
        return {kind: action for line in lines for kind, action in line.items()}

    def commit(self, table, **actions):
        """For what Spark writes and deltalake does not."""
        version = len(list(Path(table.path, "_delta_log").glob("*.json")))
        lines = [json.dumps({kind: action}) for kind, action in actions.items()]
        Path(table.path, "_delta_log", f"{version:020}.json").write_text("\n".join(lines))

    def with_feature(self, feature):
        return {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": [feature], "writerFeatures": [feature]}

    def test_rows_in_a_deletion_vector_are_gone(self):
        table = Delta(FOLDER, numbers(10).append_column("mail", [["ann"] * 9 + ["erased@example.com"]]))
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT sum(n) FROM t")
        self.run_sql("SET shrink_thresholds = 100000")
        # Its magic number, and one 32-bit Roaring bitmap with one container: the rows 0, 3, 4 and 9.
        vector = struct.pack("<IQI IIHHI 4H", 1681511377, 1, 0, 12346, 1, 0, 3, 16, 0, 3, 4, 9)
        z85 = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
        inline = "".join(
            z85[word // 85**place % 85] for (word,) in struct.iter_unpack(">I", vector) for place in range(4, -1, -1)
        )
        add = self.actions(table)["add"]
        deleted = {"storageType": "i", "pathOrInlineDv": inline, "sizeInBytes": len(vector), "cardinality": 4}
        remove = {"path": add["path"], "dataChange": True}
        self.commit(
            table, protocol=self.with_feature("deletionVectors"), remove=remove, add=add | {"deletionVector": deleted}
        )
        self.assertEqual(self.rows("SELECT n FROM t ORDER BY 1"), [(n,) for n in (1, 2, 5, 6, 7, 8)])
        self.assertEqual(self.rows(RERUN), [(45,)])
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual(self.rows("SELECT * FROM total"), [(29,)])
        self.run_sql("PURGE TABLE t")
        self.run_sql(f"BACKUP TO '{table.path}-archive'")
        stored = b"".join(file.read_bytes() for file in Path(f"{table.path}-archive").rglob("*") if file.is_file())
        self.assertEqual([add["path"].encode() in stored, b"erased@example.com" in stored], [True, False])

    def test_an_emptied_commit_is_an_error(self) -> None:
        table = Delta(FOLDER, pa.table({"n": [1]}))
        self.attach("t", table)
        table.append(pa.table({"n": [2]}))
        table.append(pa.table({"n": [3]}))
        os.truncate(f"{table.location}/_delta_log/{1:020}.json", 0)
        self.assert_fails("SELECT sum(n) FROM t", "58P01", "is empty")

    def test_a_feature_that_is_not_known_is_refused_by_name(self):
        table = Delta(FOLDER, numbers(3))
        self.attach("t", table)
        self.commit(table, protocol=self.with_feature("levitation"))
        self.assert_fails("SELECT * FROM t", "0A000", "levitation")

    def test_the_log_leads_to_no_other_store_or_folder(self):
        outside = self.enterContext(tempfile.NamedTemporaryFile()).name
        for place, sqlstate, reason in (
            (f"{lake.ENDPOINT}/lake/vector?X-Amz-Signature=0", "0A000", "another store"),
            (f"file://{outside}", "58P01", "not under a folder"),
        ):
            table = Delta(FOLDER, numbers(3))
            add = self.actions(table)["add"]
            vector = {"storageType": "p", "pathOrInlineDv": place, "offset": 1, "sizeInBytes": 34, "cardinality": 1}
            self.commit(table, remove={"path": add["path"], "dataChange": True}, add=add | {"deletionVector": vector})
            self.assert_fails(f"CREATE EXTERNAL TABLE t STORED AS delta LOCATION '{table.location}'", sqlstate, reason)

    def test_a_location_is_taken_as_it_is_written(self):
        for name, count in (("dA #?", 1), ("d%41 #?", 2)):
            shutil.copytree(Delta(FOLDER, numbers(count)).path, f"{FOLDER}/{name}")
        self.run_sql(f"CREATE EXTERNAL TABLE t STORED AS delta LOCATION '{FOLDER}/d%41 #?'")
        self.assertEqual(self.rows("SELECT count(n) FROM t"), [(2,)])

    def test_mapped_columns_keep_their_values_when_renamed(self):
        table = Delta(FOLDER, pa.table({"a": [1], "b": [2], "part": ["x"]}), "part")
        self.attach("t", table)
        metadata = self.actions(table)["metaData"]
        schema = json.loads(metadata["schemaString"])
        for number, (field, name) in enumerate(zip(schema["fields"], ["b", "a", "renamed"], strict=True), 1):
            field["metadata"] = {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": field["name"]}
            field["name"] = name
        configuration = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "3"}
        metadata |= {
            "schemaString": json.dumps(schema),
            "partitionColumns": ["renamed"],
            "configuration": configuration,
        }
        self.commit(table, protocol=self.with_feature("columnMapping"), metaData=metadata)
        self.run_sql("CREATE VIEW v AS SELECT a FROM t; ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("SELECT a, b, renamed FROM t"), [(2, 1, "x")])
        self.assertEqual(self.rows("SELECT a FROM v"), [(1,)])

    def test_added_columns_checkpoints_and_vacuum(self):
        table = Delta(S3, numbers(2))
        self.attach("t", table)
        self.run_sql("CREATE CAPTURE total AS SELECT count(*) FROM t")
        table.append(numbers(2, 3).append_column("note", pa.array(["new"])), schema_mode="merge")
        delta = deltalake.DeltaTable(table.location)
        delta.optimize.compact()
        delta.create_checkpoint()
        self.assertEqual(self.run_sql("SELECT * FROM t ORDER BY n").fetchall(), [(0,), (1,), (2,)])
        self.assertIn("REFRESH COLUMNS brings in: note", self.notices.pop())
        self.run_sql("ALTER TABLE t REFRESH COLUMNS")
        self.assertEqual(self.rows("SELECT * FROM t ORDER BY n"), [(0, None), (1, None), (2, "new")])
        self.assertEqual(self.rows(RERUN), [(1,)])
        delta.vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)
        self.assert_fails(RERUN, "WI001")
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual(self.rows(RERUN), [(2,)])
