"""What holds of every format. The twin of each external table is an ordinary one, loaded with the same rows."""

import random
from datetime import datetime, timedelta
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

import lake
from lake import FOLDER, S3, Delta, Iceberg, Parquet

CALLS = pa.schema(
    {
        "call_id": pa.int64(),
        "customer_id": pa.int64(),
        "started_at": pa.timestamp("us"),
        "seconds": pa.int32(),
        "discount": pa.decimal128(3, 2),
        "note": pa.string(),
        "kind": pa.string(),
    }
)
CUSTOMERS = pa.table({"customer_id": range(200), "region": ["North", "South", "Islands", None] * 50})
TWINS = """
    CREATE TABLE twin_calls (call_id bigint, customer_id bigint, started_at timestamp, seconds integer,
                             discount numeric(3,2), note text, kind text) DISTRIBUTED BY (customer_id);
    CREATE TABLE twin_customers (customer_id bigint, region text) DISTRIBUTED BY (customer_id)"""

# In these, @ stands before a table's name.
REVENUE = """SELECT region, kind, sum(seconds * (1 - discount)) AS revenue FROM @calls JOIN @customers USING (customer_id)
             GROUP BY 1, 2 ORDER BY 1, 2"""
BILLS = "SELECT customer_id, greatest(sum(seconds) - 900, 0) AS seconds FROM @calls GROUP BY 1 ORDER BY 1"
RUNNING = (
    """SELECT call_id, sum(seconds) OVER (PARTITION BY customer_id ORDER BY call_id) AS so_far FROM @calls ORDER BY 1"""
)
CAPTURES = {
    "revenue": (REVENUE, "UPDATE calls SET discount BY (seconds); UPDATE customers SET region"),
    "bills": (BILLS, "UPDATE calls SET seconds BY (customer_id, kind)"),
    "long": ("SELECT call_id, seconds FROM @calls WHERE seconds > 9 ORDER BY 1", "DELETE FROM calls BY (call_id)"),
    "running": (RUNNING, "UPDATE calls SET seconds BY (call_id)"),
}
DECLARED = {
    "revenue": "UPDATE @calls SET discount = 0.5 WHERE seconds < 60; UPDATE @customers SET region = 'Capital' WHERE customer_id < 9",
    "bills": "UPDATE @calls SET seconds = seconds * 2 WHERE customer_id % 3 = 0 AND kind = 'local'",
    "running": "UPDATE @calls SET seconds = 0 WHERE call_id % 7 = 0",
}
UNDECLARED = "DELETE FROM @calls WHERE note LIKE '%7'"
SUBQUERY = "UPDATE @calls SET seconds = 0 WHERE customer_id = (SELECT max(customer_id) FROM @calls)"
QUERIES = [
    "SELECT * FROM @calls ORDER BY call_id",
    "SELECT count(*) FROM @calls",
    "SELECT kind, count(*), count(DISTINCT customer_id) FROM @calls GROUP BY 1 ORDER BY 1",
    "SELECT call_id FROM @calls WHERE kind IS NULL AND started_at >= '2026-01-03' ORDER BY 1",
    "SELECT count(*), sum(seconds) FROM @calls WHERE call_id BETWEEN 1500 AND 2500 AND kind = 'a/b c%'",
    "SELECT count(*) FROM @calls WHERE call_id < 0",
    "SELECT count(*) FROM @calls a JOIN @calls b ON a.seconds = b.call_id",
    "SELECT region, count(*) FROM @calls JOIN twin_customers USING (customer_id) GROUP BY 1 ORDER BY 1",
    REVENUE,
    RUNNING,
]


def calls(first, count):
    draw = random.Random(first)
    rows = [
        {
            "call_id": number,
            "customer_id": draw.choice([None, *range(200)]),
            "started_at": datetime(2026, 1, 1) + timedelta(minutes=number),
            "seconds": draw.randrange(600),
            "discount": draw.choice([Decimal("0.00"), Decimal("0.25"), None]),
            "note": f"note {draw.randrange(10**9)}",
            "kind": draw.choice(["local", "a/b c%", None]),
        }
        for number in range(first, first + count)
    ]
    return pa.Table.from_pylist(rows, CALLS)


class EveryFormat:
    def setUp(self):
        super().setUp()
        self.run_sql(TWINS)
        self.calls = self.Format(self.root, self.loaded("calls", calls(0, 4000)), partition_by="kind")
        self.attach("calls", self.calls, "DISTRIBUTED BY (customer_id)")
        customers = self.Format(self.root, self.loaded("customers", CUSTOMERS))
        self.attach("customers", customers, self.customers_distributed)

    def loaded(self, name, rows):
        with self.writer.cursor().copy(f"COPY twin_{name} FROM STDIN") as copy:
            for row in rows.to_pylist():
                copy.write_row(list(row.values()))
        return rows

    def capture(self, *names):
        self.run_sql("SET merge_limit_terms = 1000")
        for name in names:
            query, allow = CAPTURES[name]
            self.run_sql(f"CREATE CAPTURE {name} AS {query.replace('@', '')} ALLOW ({allow})")

    def ask(self, capture, scenario):
        return self.rows(f"WHAT IF ({scenario.replace('@', '')}) SELECT * FROM {capture}")

    def expected(self, capture, scenario):
        with self.reader.transaction(force_rollback=True):
            self.reader.execute(scenario.replace("@", "twin_"))
            return self.rows(CAPTURES[capture][0].replace("@", "twin_"))

    def test_queries_see_the_current_rows(self):
        for _ in range(2):
            for query in QUERIES:
                self.assertEqual(self.rows(query.replace("@", "")), self.rows(query.replace("@", "twin_")), query)
            self.calls.append(self.loaded("calls", calls(4000 + len(self.calls.data_files()) * 100, 100)))
            self.calls.delete("customer_id", 17)
            self.run_sql("DELETE FROM twin_calls WHERE customer_id = 17")

    def test_its_rows_can_be_stored_and_its_terms_estimated(self):
        self.run_sql("SET shrink_thresholds = 100000")
        self.run_sql("CREATE TABLE copied DISTRIBUTED BY (customer_id) AS SELECT * FROM calls")
        query = "SELECT call_id FROM @ WHERE customer_id IN (7, 8) ORDER BY 1"
        self.assertEqual(self.rows(query.replace("@", "copied")), self.rows(query.replace("@", "twin_calls")))
        self.assertTrue(self.rows(f"EXPLAIN CREATE CAPTURE c AS {BILLS.replace('@', '')} ALLOW (DELETE FROM calls)"))

    def test_a_transaction_sees_one_snapshot(self):
        with self.reader.transaction():
            self.assertEqual(self.rows("SELECT count(*) FROM calls"), [(4000,)])
            self.calls.append(calls(4000, 10))
            self.assertEqual(self.rows("SELECT count(*) FROM calls"), [(4000,)])
        self.assertEqual(self.rows("SELECT count(*) FROM calls"), [(4010,)])

    def test_a_capture_stands_for_its_snapshot_until_it_is_refreshed(self):
        self.capture(*CAPTURES)
        self.assertFalse(self.is_stale("revenue"))
        sources = "SELECT call_id FROM sources('revenue', 'calls', $$region = 'North' AND kind = 'local'$$) ORDER BY 1"
        fed = self.rows(
            """SELECT call_id FROM twin_calls JOIN twin_customers USING (customer_id)
               WHERE region = 'North' AND kind = 'local' ORDER BY 1"""
        )
        asked = [*DECLARED.items(), *((name, UNDECLARED) for name in CAPTURES)]
        before = [self.expected(*question) for question in asked]
        self.calls.append(self.loaded("calls", calls(9000, 500)))
        self.assertTrue(self.is_stale("revenue"))
        self.assertEqual([self.ask(*question) for question in asked], before)
        self.assertEqual(self.rows(sources), fed)
        self.run_sql("ALTER CAPTURE revenue ALLOW (DELETE FROM calls BY (note))")
        self.assertEqual([self.ask(*question) for question in asked], before)

        # Or so few terms would be computed again, and not patched.
        self.run_sql("SET shrink_thresholds = 100")
        for _ in range(2):
            for name in CAPTURES:
                self.run_sql(f"REFRESH CAPTURE {name}")
                self.assertFalse(self.is_stale(name))
            for question in asked:
                self.assertEqual(self.ask(*question), self.expected(*question), question)
            self.calls.delete("customer_id", 17)
            self.run_sql("DELETE FROM twin_calls WHERE customer_id = 17")

    def test_declared_scenarios_need_no_lake(self):
        self.capture(*CAPTURES)
        self.calls.files.delete_dir(self.calls.path)
        for question in DECLARED.items():
            self.assertEqual(self.ask(*question), self.expected(*question), question)
        self.assert_fails(f"WHAT IF ({UNDECLARED.replace('@', '')}) SELECT * FROM bills", "WI001")
        self.assert_fails("SELECT count(*) FROM calls", "58P01")
        self.assertEqual(self.ask("bills", SUBQUERY), self.expected("bills", SUBQUERY))
        self.assert_fails("REFRESH CAPTURE bills", "58P01")
        self.assertTrue(self.is_stale("bills"))
        self.run_sql("DROP TABLE calls")

    def test_a_file_that_has_vanished_or_changed_is_an_error(self):
        self.capture("bills")
        file, files = self.calls.data_files()[0], self.calls.files
        shorter = pq.ParquetFile(file, filesystem=files).read().slice(1)
        for spoil in (lambda: pq.write_table(shorter, file, filesystem=files), lambda: files.delete_file(file)):
            spoil()
            name = file.rsplit("/", 1)[1]
            self.assert_fails(f"WHAT IF ({UNDECLARED.replace('@', '')}) SELECT * FROM bills", "WI001", name)
            self.assert_fails("SELECT * FROM sources('bills', 'calls', 'true')", "WI001", name)
            # A plain folder's rows are whatever it holds now.
            if self.Format is not Parquet:
                self.assert_fails("SELECT count(*) FROM calls", "58P01", name)

    def test_it_can_be_renamed_and_not_written_to(self):
        for statement in (
            "INSERT INTO calls (call_id) VALUES (1)",
            "INSERT INTO calls SELECT * FROM twin_calls",
            "UPDATE calls SET seconds = 0",
            "DELETE FROM calls",
            "TRUNCATE calls",
            "COPY calls FROM STDIN",
            "ALTER TABLE calls ADD COLUMN more integer",
        ):
            self.assert_fails(statement, "42809", "external")
        self.run_sql(
            "ALTER TABLE calls RENAME TO renamed; CREATE VIEW long AS SELECT * FROM renamed WHERE seconds >= 0"
        )
        self.assertEqual(self.rows("SELECT count(*) FROM long"), [(4000,)])
        listed = self.rows(f"SELECT distribution, location FROM whatif.tables WHERE name = '{self.schema}.renamed'")
        self.assertEqual(listed, [("by (customer_id)", self.calls.attached_at)])


class Briefly(EveryFormat):
    """moto is slow, so only one format has all its tests on S3."""

    test_a_capture_stands_for_its_snapshot_until_it_is_refreshed = None
    test_it_can_be_renamed_and_not_written_to = None
    test_its_rows_can_be_stored_and_its_terms_estimated = None


class ParquetOnS3(Briefly, lake.LakeTest):
    Format, root, customers_distributed = Parquet, S3, "DISTRIBUTED BY (customer_id)"


class IcebergOnS3(EveryFormat, lake.LakeTest):
    Format, root, customers_distributed = Iceberg, S3, "DISTRIBUTED REPLICATED"


class DeltaOnS3(Briefly, lake.LakeTest):
    Format, root, customers_distributed = Delta, S3, ""


class ParquetInAFolder(EveryFormat, lake.LakeTest):
    Format, root, customers_distributed = Parquet, FOLDER, ""


class IcebergInAFolder(EveryFormat, lake.LakeTest):
    Format, root, customers_distributed = Iceberg, FOLDER, "DISTRIBUTED BY (customer_id)"


class DeltaInAFolder(EveryFormat, lake.LakeTest):
    Format, root, customers_distributed = Delta, FOLDER, "DISTRIBUTED REPLICATED"
