"""Which of an Iceberg table's metadata is read, held to what PyIceberg's catalog says."""

import random
from pathlib import Path
from unittest import mock

import psycopg
import pyarrow as pa

import lake
from lake import FOLDER, S3, Iceberg

TOTAL = "SELECT sum(n) FROM t"


def row(n):
    return pa.table({"n": [n]})


def total_of(table):
    return [(sum(table.catalog.load_table("test.table").scan().to_arrow()["n"].to_pylist()),)]


def append_without_commit(table, rows):
    """The metadata is written, and the catalog fails before it has named it."""
    write = table.catalog._write_metadata

    def write_and_fail(*arguments, **options):
        write(*arguments, **options)
        raise ConnectionError

    with mock.patch.object(table.catalog, "_write_metadata", write_and_fail):
        try:
            table.catalog.load_table("test.table").append(rows)
        except ConnectionError:
            return
    raise AssertionError("it was committed")


def register(table, metadata):
    table.catalog.drop_table("test.table")
    table.table = table.catalog.register_table("test.table", str(metadata))


def as_hadoop_names_it(table):
    files = sorted(Path(table.path, "metadata").glob("*.json"))
    names = {file.name: f"v{number}.metadata.json" for number, file in enumerate(files, 1)}
    for file in files:
        text = file.read_text()
        for old, new in names.items():
            text = text.replace(old, new)
        file.unlink()
        file.with_name(names[file.name]).write_text(text)
    return files[-1].with_name(names[files[-1].name])


class CurrentMetadata(lake.LakeTest):
    def attach_at(self, location):
        self.run_sql(f"DROP TABLE IF EXISTS t; CREATE EXTERNAL TABLE t STORED AS iceberg LOCATION '{location}'")

    def test_a_folder_whose_commits_only_a_catalog_knows_is_refused_with_both_ways_on(self):
        for root in (FOLDER, S3):
            table = Iceberg(root, row(10))
            append_without_commit(table, row(500))
            create = f"CREATE EXTERNAL TABLE u STORED AS iceberg LOCATION '{table.location}'"
            self.assertIn("that the catalog names", self.assert_fails(create, "0A000", f"'{table.attached_at}'"))
            self.attach_at(table.table.metadata_location)
            self.notices.clear()
            self.assertEqual((self.run_sql(TOTAL).fetchall(), self.notices), (total_of(table), []))
            self.attach_at(table.attached_at)
            self.notices.clear()
            self.assertEqual(self.run_sql(TOTAL).fetchall(), [(510,)])
            self.assertRegex(self.notices.pop(), r'"00002-.*\.metadata\.json".*committed')

    def test_a_folder_of_renamed_metadata_is_read_until_another_catalog_writes_there(self):
        table = Iceberg(FOLDER, row(10))
        table.append(row(10))
        last = as_hadoop_names_it(table)
        last.with_name("version-hint.text").write_text("4")
        self.assert_fails(f"CREATE EXTERNAL TABLE t STORED AS iceberg LOCATION '{table.location}'", "58P01", "v4")
        last.with_name("version-hint.text").write_text("2")
        self.attach_at(table.location)
        self.run_sql(f"CREATE CAPTURE total AS {TOTAL}")
        self.assertEqual((self.rows(TOTAL), self.is_stale("total")), ([(20,)], False))
        register(table, last)
        table.append(row(500))
        self.assert_fails(TOTAL, "0A000", "only its catalog")
        self.assertTrue(self.is_stale("total"))
        self.run_sql(f"ALTER TABLE t SET LOCATION '{table.attached_at}'")
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual((self.rows("TABLE total"), self.is_stale("total")), ([(520,)], False))

    def test_metadata_that_goes_on_in_another_folder_is_not_passed_over(self):
        for root, is_renamed, folder in ((FOLDER, False, "newer"), (FOLDER, True, "a/b"), (S3, False, "metadata/more")):
            table = Iceberg(root, row(10))
            if is_renamed:
                register(table, as_hadoop_names_it(table))
            self.attach_at(table.location if is_renamed else table.attached_at)
            elsewhere = f"{table.location}/{folder}"
            table.table.transaction().set_properties({"write.metadata.path": elsewhere}).commit_transaction()
            table.append(row(500))
            self.assert_fails(TOTAL, "0A000", elsewhere)
            self.run_sql(f"ALTER TABLE t SET LOCATION '{elsewhere}/*.metadata.json'")
            self.assertEqual(self.rows(TOTAL), [(510,)])

    def test_after_any_history_the_catalogs_rows_are_read_or_none(self):
        """A guess may be wrong only while the last thing that was done has left no committed metadata."""
        for seed in range(4):
            choose, table = random.Random(seed), Iceberg(FOLDER, row(1))
            committed, answered = [table.table.metadata_location], 0
            self.attach_at(table.attached_at)
            for step in range(1, 7):
                act = choose.choice(["append", "append", "fail", "set back", "roll back"])
                if act == "fail":
                    append_without_commit(table, row(-1000))
                elif act == "set back":
                    register(table, choose.choice(committed))
                elif act == "roll back":
                    first = table.table.snapshots()[0].snapshot_id
                    table.table.manage_snapshots().set_current_snapshot(first).commit()
                table.append(row(2**step))
                committed.append(table.table.metadata_location)
                try:
                    self.assertEqual(self.rows(TOTAL), total_of(table), (seed, step, act))
                    answered += 1
                except psycopg.errors.FeatureNotSupported:
                    self.assertTrue(act in ("fail", "set back") or answered < step - 1, (seed, step, act))

    def test_a_new_location_keeps_views_grants_and_captures_and_is_an_administrators_to_set(self):
        table = Iceberg(FOLDER, row(10))
        self.attach_at(table.table.metadata_location)
        self.run_sql(f"CREATE VIEW v AS TABLE t; CREATE CAPTURE total AS {TOTAL}")
        self.run_sql("CREATE USER cy PASSWORD 'secret'")
        self.run_sql(f"GRANT USAGE ON SCHEMA {self.schema} TO cy; GRANT SELECT ON t, v TO cy")
        table.append(row(500))
        move = f"ALTER TABLE t SET LOCATION '{table.table.metadata_location}'"
        self.assert_fails(f"ALTER TABLE t SET LOCATION '{FOLDER}/none'", "58P01")
        self.assert_fails("ALTER TABLE t SET LOCATION 's3://key:sec/ret@lake/t'", "0A000", "credentials")
        self.assert_fails(f"CREATE TABLE own (n integer); ALTER TABLE own SET LOCATION '{FOLDER}'", "42809")
        self.run_sql(move)
        self.assertTrue(self.is_stale("total"))
        self.assertEqual(self.rows("WHAT IF (UPDATE t SET n = n + 1) TABLE total"), [(11,)])
        self.run_sql("REFRESH CAPTURE total")
        self.assertEqual((self.rows("TABLE total"), self.is_stale("total")), ([(510,)], False))
        self.reader.execute("SET ROLE cy")
        self.assertEqual(self.rows("SELECT sum(t.n) FROM t JOIN v USING (n)"), [(510,)])
        self.run_sql("ALTER TABLE t OWNER TO cy")
        self.assert_fails(move, "42501", "administrator")
