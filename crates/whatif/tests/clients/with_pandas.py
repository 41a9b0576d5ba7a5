"""pandas through SQLAlchemy, which asks pg_catalog much before it asks anything else."""

from decimal import Decimal
from unittest import TestCase, main

import pandas
import sqlalchemy
from sqlalchemy.dialects.postgresql import ARRAY, JSONB


class Pandas(TestCase):
    def setUp(self):
        engine = sqlalchemy.create_engine("postgresql+psycopg://")
        self.addCleanup(engine.dispose)
        self.db = self.enterContext(engine.connect())

    def test_a_scenario_becomes_a_frame(self):
        scenario = sqlalchemy.text("WHAT IF (UPDATE plans SET rate = rate * :factor) SELECT * FROM revenue")
        frame = pandas.read_sql(scenario, self.db, params={"factor": Decimal("2")}, coerce_float=False)
        self.assertEqual(frame.to_dict("list"), {"name": ["Basic", "Plus"], "revenue": [3, Decimal("0.4")]})

    def test_json_and_arrays_are_written_and_read(self) -> None:
        frame = pandas.DataFrame({"more": [{"a": [1]}], "tags": [["x", "y"]]})
        with self.db.begin() as transaction:
            frame.to_sql("nested", self.db, index=False, dtype={"more": JSONB, "tags": ARRAY(sqlalchemy.Text)})
            self.assertEqual(pandas.read_sql_table("nested", self.db).to_dict("list"), frame.to_dict("list"))
            transaction.rollback()

    def test_a_recursion_that_calls_a_function_becomes_a_frame(self) -> None:
        with self.db.begin() as transaction:
            self.db.exec_driver_sql("CREATE FUNCTION halved(x numeric) RETURNS numeric RETURN round(x / 2, 2)")
            owed = """WITH RECURSIVE d (month, owed) AS (SELECT 0, CAST(:owed AS numeric)
                UNION ALL SELECT month + 1, halved(owed) FROM d WHERE month < 2) SELECT *, 'E'::char(2) AS code FROM d"""
            frame = pandas.read_sql(sqlalchemy.text(owed), self.db, params={"owed": 9})
            self.assertEqual(frame.to_dict("list"), {"month": [0, 1, 2], "owed": [9, 4.5, 2.25], "code": ["E "] * 3})
            transaction.rollback()

    def test_a_query_given_as_a_string(self):
        frame = pandas.read_sql("SELECT started_at FROM calls ORDER BY 1", self.db)
        self.assertEqual(frame.started_at[0], pandas.Timestamp("2026-01-05 10:00"))

    def test_a_capture_given_by_name(self):
        self.assertEqual(list(pandas.read_sql("revenue", self.db).name), ["Basic", "Plus"])

    def test_a_table_that_hides_another_is_read_with_its_own_types(self):
        self.db.exec_driver_sql("CREATE SCHEMA staging; CREATE TABLE staging.plans AS SELECT 9.99::numeric(6,2) AS plan_id")
        self.db.exec_driver_sql("SET search_path = staging, public")
        self.assertEqual(pandas.read_sql_table("plans", self.db).to_dict("list"), {"plan_id": [9.99]})
        self.assertEqual(sorted(sqlalchemy.inspect(self.db).get_table_names()), ["calls", "plans", "revenue"])
        for name, columns in ("plans", 1), ("calls", 3):
            counted = f"SELECT count(*) FROM pg_attribute WHERE attrelid = '{name}'::regclass AND attnum > 0"
            self.assertEqual(self.db.exec_driver_sql(counted).scalar(), columns)

    def test_defaults_are_reflected(self):
        self.db.exec_driver_sql("CREATE TABLE preset (a integer DEFAULT 5, b text DEFAULT 'it''s', c integer)")
        self.db.exec_driver_sql("CREATE TABLE lengthy (a text DEFAULT repeat('x', 200000))")
        defaults = ["5", "'it''s'::text", None]
        self.assertEqual([column["default"] for column in sqlalchemy.inspect(self.db).get_columns("preset")], defaults)
        listed = "SELECT column_default FROM information_schema.columns WHERE table_name = 'preset' ORDER BY ordinal_position"
        self.assertEqual(self.db.exec_driver_sql(listed).scalars().all(), defaults)

    def test_a_subquery_on_the_catalog_has_its_value(self):
        query = """SELECT (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0),
          (SELECT n.nspname FROM pg_namespace n WHERE n.oid = c.relnamespace) FROM pg_class c WHERE relname = 'plans'"""
        self.assertEqual(self.db.exec_driver_sql(query).all(), [(3, "public")])
        with self.assertRaises(sqlalchemy.exc.DBAPIError) as raised:
            self.db.exec_driver_sql("SELECT (SELECT nspname FROM pg_namespace)")
        self.assertEqual(raised.exception.orig.sqlstate, "21000")

    def test_a_frame_is_written_to_a_few_files(self):
        frame = pandas.DataFrame({"id": range(2000), "word": "é"})
        with self.db.begin() as transaction:
            frame.to_sql("sheet", self.db, index=False)
            pandas.testing.assert_frame_equal(pandas.read_sql("TABLE sheet ORDER BY id", self.db), frame)
            # A file for each row would take a megabyte.
            self.assertLess(self.db.exec_driver_sql("SELECT pg_table_size('sheet')").scalar(), 100_000)
            transaction.rollback()

    def test_inspection(self):
        inspector = sqlalchemy.inspect(self.db)
        self.assertEqual(sorted(inspector.get_table_names()), ["calls", "plans", "revenue"])
        self.assertFalse(inspector.has_table("nothing"))
        columns = [(column["name"], str(column["type"])) for column in inspector.get_columns("plans")]
        self.assertEqual(columns, [("plan_id", "INTEGER"), ("name", "VARCHAR(20)"), ("rate", "NUMERIC(10, 6)")])


main()
