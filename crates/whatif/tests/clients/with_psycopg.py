"""psycopg 3: bound parameters, both formats, prepared statements, COPY, notices, errors and pipelines."""

from datetime import date, datetime, timedelta
from decimal import Decimal
from unittest import TestCase, main

import psycopg
from psycopg.types.json import Json, Jsonb
from psycopg.types.range import Range

CUT = "WHAT IF (UPDATE plans SET rate = rate * %s WHERE name = %s) SELECT * FROM revenue"


class Psycopg(TestCase):
    def setUp(self):
        self.db = self.enterContext(psycopg.connect(autocommit=True))

    def test_a_scenario_takes_bound_parameters(self):
        for binary in (False, True):
            for prepare in (False, True, True):
                rows = self.db.execute(CUT, [Decimal("0.9"), "Basic"], binary=binary, prepare=prepare).fetchall()
                self.assertEqual(rows, [("Basic", Decimal("1.35")), ("Plus", Decimal("0.2"))])

    def test_a_list_is_an_array_for_any(self):
        self.assertEqual(self.db.execute("SELECT 2 = ANY(%s), 2 = ANY(%s)", [[1, 2], [3]]).fetchone(), (True, False))
        self.assertEqual(self.db.execute("SELECT 2 = ANY(%b), 3 = ANY(%b)", [[1, 2], [1, 2]]).fetchone(), (True, False))

    def test_values_come_back_as_they_went(self):
        values = (True, -7, 2**40, 10**30, Decimal("-0.000123400"), "né'e", date(1999, 12, 31), None)
        values += (datetime(2026, 3, 1, 12, 0, 0, 250), timedelta(days=2, seconds=5), 0.1)
        for mark, binary in (("%t", False), ("%b", True)):
            row = self.db.execute("SELECT " + ", ".join([mark] * len(values)), values, binary=binary).fetchone()
            self.assertEqual(row, values)

    def test_json_and_arrays_come_back_as_they_went(self) -> None:
        document = {"b": [1, "é", None], "a": {"ok": True}}
        lists = ([1, None], [Decimal("1.50")], [date(2026, 1, 2)], [0.5], [True], [timedelta(days=1)])
        for mark, binary in (("%t", False), ("%b", True)):
            sent = (Jsonb(document), Json(document), [Jsonb(document)], *lists, ['a "b"', "NULL", None])
            row = self.db.execute(f"SELECT {', '.join([mark] * len(sent))}::text[]", sent, binary=binary).fetchone()
            self.assertEqual(row, (document, document, [document], *lists, sent[-1]))

    def test_recursions_and_functions_take_parameters(self) -> None:
        self.db.execute("CREATE FUNCTION grown(x numeric, rise numeric) RETURNS numeric RETURN round(x * rise, 2)")
        years = """WITH RECURSIVE y (n, fee, path) AS (SELECT 1, {0}::numeric, ARRAY[1]
            UNION ALL SELECT n + 1, grown(fee, {0}), path || n + 1 FROM y WHERE n < {0}) SELECT fee, path FROM y"""
        for mark, binary in (("%t", False), ("%b", True)):
            for prepare in (False, True, True):
                rows = self.db.execute(years.format(mark), [10, Decimal("1.5"), 2], binary=binary, prepare=prepare)
                self.assertEqual(rows.fetchall(), [(10, [1]), (15, [1, 2])])

    def test_an_upsert_returns_ranges_and_characters(self) -> None:
        self.db.execute("CREATE TEMP TABLE terms (code char(3) PRIMARY KEY, valid daterange, band numrange)")
        upsert = """INSERT INTO terms VALUES ({0}, {0}, {0})
            ON CONFLICT (code) DO UPDATE SET valid = terms.valid * excluded.valid, band = {0} RETURNING *"""
        for day, mark, binary in ((1, "%t", False), (2, "%b", True), (3, "%t", True)):
            valid, band = Range(date(2026, 1, day), None), Range(Decimal("1.50"), Decimal(day + 1), "(]")
            rows = self.db.execute(upsert.format(mark), ["EU", valid, band, band], binary=binary)
            self.assertEqual((rows.fetchall(), rows.statusmessage), ([("EU ", valid, band)], "INSERT 0 1"))
            self.assertEqual(rows.description[0].display_size, 3)

    def test_reads_work_in_the_default_transaction_and_writes_of_captures_do_not(self):
        with psycopg.connect() as db:
            self.assertEqual(db.execute("SELECT count(*) FROM revenue").fetchone(), (2,))
            self.assertEqual(db.info.transaction_status.name, "INTRANS")
            self.assertRaises(psycopg.errors.ActiveSqlTransaction, db.execute, "DROP CAPTURE IF EXISTS none")

    def test_copy_in_and_out(self):
        self.db.execute("CREATE TABLE notes (n integer, note text)")
        rows = [(n, f"tab\there {n}" if n % 2 else None) for n in range(1000)]
        with self.db.cursor().copy("COPY notes FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        with self.db.cursor().copy("COPY (SELECT * FROM notes ORDER BY n) TO STDOUT") as copy:
            copy.set_types(["int4", "text"])
            self.assertEqual(list(copy.rows()), rows)

    def test_a_named_cursor_reads_a_scenario(self):
        for binary in False, True:
            with self.db.cursor("held", withhold=True, binary=binary) as cursor:
                cursor.itersize = 1
                rows = list(cursor.execute(CUT, [Decimal("0.9"), "Basic"]))
                self.assertEqual(rows, [("Basic", Decimal("1.35")), ("Plus", Decimal("0.2"))])

    def test_a_capture_sends_notices(self):
        notices = []
        self.db.add_notice_handler(notices.append)
        self.db.execute("CREATE CAPTURE total AS SELECT sum(seconds) FROM calls ALLOW (DELETE FROM calls)")
        self.assertTrue(notices)

    def test_a_scenario_can_be_a_bound_parameter(self):
        statement = "UPDATE plans SET rate = rate * 2"
        asked = self.db.execute("SELECT sum(revenue) FROM what_if('revenue', %s)", [statement], prepare=True)
        self.assertEqual(asked.fetchall(), self.db.execute(f"WHAT IF ({statement}) SELECT sum(revenue) FROM revenue").fetchall())

    def test_notices_tell_of_reruns_and_of_changed_rows(self):
        notices = []
        self.db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        self.db.execute("WHAT IF (DELETE FROM plans WHERE plan_id = 1) SELECT * FROM revenue")
        self.assertIn("ALLOW: DELETE FROM plans BY (plan_id)", notices.pop())
        self.db.execute("WHAT IF (UPDATE plans SET rate = 0 WHERE plan_id = -1) SELECT * FROM revenue")
        self.db.execute("SET count_changes = on; WHAT IF (UPDATE plans SET rate = 0 WHERE plan_id < 3) SELECT * FROM revenue")
        no_row = "UPDATE plans changes no row; the nearest plan_id to -1 is 1"
        self.assertEqual(notices, [no_row, "UPDATE plans changes 2 rows"])

    def test_a_scenario_is_bounded(self):
        def ask(count, column, relation):
            statements = f"UPDATE plans SET {column} = {column} WHERE plan_id = 1;" * count
            return self.db.execute(f"WHAT IF ({statements}) SELECT count(*) FROM {relation}")

        for column, relation in [("rate", "revenue"), ("plan_id", "revenue"), ("rate", "plans")]:
            ask(1000, column, relation)
            self.assertRaises(psycopg.errors.StatementTooComplex, ask, 1001, column, relation)

    def test_current_setting_knows_the_clients_own(self):
        value = lambda text: self.db.execute(f"SELECT {text}").fetchone()[0]
        self.assertIsNone(value("current_setting('app.factor', true)"))
        self.assertRaises(psycopg.errors.UndefinedObject, value, "current_setting('app.factor')")
        self.db.execute("SET app.factor = '0.9'")
        self.assertEqual(value("100 * current_setting('App.Factor', true)::numeric"), 90)
        self.db.execute("RESET app.factor")
        self.assertEqual(value("current_setting('app.factor')"), "")

    def test_the_catalog_tells_settings_and_privileges(self):
        self.db.execute("CREATE USER grace PASSWORD 'x'; GRANT SELECT ON plans TO grace; SET statement_timeout = '2min'")
        settings = "SELECT setting, unit FROM pg_settings WHERE name IN ('TimeZone', 'statement_timeout') ORDER BY 1"
        self.assertEqual(self.db.execute(settings).fetchall(), [("120000", "ms"), ("UTC", None)])
        for arguments, has in ("'plans', 'INSERT'", True), ("'grace', 'plans', 'INSERT'", False), ("'grace', 'plans', 'SELECT'", True):
            self.assertEqual(self.db.execute(f"SELECT has_table_privilege({arguments})").fetchone(), (has,))
        for arguments, has in ("'public', 'CREATE'", True), ("'grace', 'public', 'CREATE'", False), ("'grace', 'public', 'USAGE'", True):
            self.assertEqual(self.db.execute(f"SELECT has_schema_privilege({arguments})").fetchone(), (has,))

    def test_privileges_take_ids_and_quoted_names(self):
        self.db.execute("CREATE USER hedy PASSWORD 'x'")
        by_id = "SELECT has_table_privilege(oid, 'plans', 'INSERT') = rolsuper FROM pg_roles"
        self.assertEqual(set(self.db.execute(by_id)), {(True,)})
        of_owner = "SELECT has_table_privilege(relowner, oid, 'INSERT') FROM pg_class WHERE relname = 'plans'"
        self.assertEqual(self.db.execute(of_owner).fetchone(), (True,))
        with psycopg.connect(self.db.info.dsn, user="hedy", password="x", autocommit=True) as hedy:
            hedy.execute('CREATE TEMPORARY TABLE "Mine" (n integer)')
            self.assertEqual(hedy.execute("""SELECT has_table_privilege('"Mine"', 'INSERT')""").fetchone(), (True,))

    def test_other_ways_to_ask_for_defaults_comments_and_constraints(self):
        self.db.execute("CREATE TABLE asked (n integer DEFAULT 512)")
        for subquery, value in [
            ("substring(pg_get_expr(adbin, adrelid) for 2) FROM pg_attrdef d WHERE a.attrelid = d.adrelid AND a.attnum = d.adnum", "51"),
            ("col_description(c.oid, a.attnum) FROM pg_class c WHERE c.oid = a.attrelid", None),
            ("obj_description(a.attrelid, 'pg_class')", None),
            ("description FROM pg_description d WHERE d.objoid = a.attrelid AND d.objsubid = 0 LIMIT 1", None),
            ("string_agg(conname, ',') FROM pg_constraint i WHERE a.attnum = ANY(i.conkey)", None),
            ("pg_get_serial_sequence('asked', 'n')", None),
        ]:
            query = f"SELECT (SELECT {subquery}) FROM pg_attribute a WHERE a.attrelid = 'asked'::regclass AND attnum > 0"
            self.assertEqual(self.db.execute(query).fetchall(), [(value,)])

    def test_the_defaults_that_are_shown_are_bounded_together(self):
        self.db.execute(f"CREATE TEMPORARY TABLE wide ({', '.join(f'c{n} numeric DEFAULT 0e-4000' for n in range(600))})")
        (shown,) = self.db.execute("SELECT sum(length(adbin))::bigint FROM pg_attrdef").fetchone()
        self.assertLess(shown, 1_200_000)
        self.db.execute("DROP TABLE wide")

    def test_a_regclass_as_text_is_a_name(self):
        self.db.execute('CREATE SCHEMA aside; CREATE TABLE aside."Notes" (n integer)')
        names = "SELECT oid::regclass::text FROM pg_class WHERE relname IN ('plans', 'Notes') ORDER BY relname"
        self.assertEqual(self.db.execute(names).fetchall(), [('aside."Notes"',), ("plans",)])
        columns = "SELECT count(*) FROM pg_attribute WHERE attrelid::regclass::text = 'plans' AND attnum > 0"
        self.assertEqual(self.db.execute(columns).fetchone(), (3,))

    def test_a_selected_regclass_is_a_name(self):
        for item in "oid::regclass", "CAST(oid AS pg_catalog.regclass) AS name", "('plans'::regclass)":
            query = f"SELECT {item} FROM pg_class WHERE oid = 'plans'::regclass"
            self.assertEqual(self.db.execute(query).fetchall(), [("plans",)])
        query = "SELECT oid::regclass, 'in ' || oid::regclass, concat(oid::regclass) FROM pg_class WHERE relname = %s"
        self.assertEqual(self.db.execute(query, ["plans"]).fetchall(), [("plans", "in plans", "plans")])
        query = "SELECT oid::regclass, count(*) FROM pg_class WHERE relname = 'plans' GROUP BY oid::regclass"
        self.assertEqual(self.db.execute(query).fetchall(), [("plans", 1)])

    def test_a_regclass_from_a_subquery_is_never_shown_as_an_id(self):
        query = "SELECT r FROM (SELECT oid::regclass AS r FROM pg_class WHERE relname = 'plans') s"
        try:
            self.assertEqual(self.db.execute(query).fetchall(), [("plans",)])
        except psycopg.errors.FeatureNotSupported as refusal:
            self.assertIn("regclass", str(refusal))

    def test_a_default_is_shown_as_it_was_written(self):
        self.db.execute(
            "CREATE TABLE preset (a numeric(6,2) DEFAULT 3, b numeric(6,2) DEFAULT 1.005, c integer DEFAULT 2.5,"
            " d numeric(6,2) DEFAULT -3, e bigint DEFAULT 7, f bigint DEFAULT 3000000000, g numeric DEFAULT -1.50)"
        )
        query = "SELECT column_default FROM information_schema.columns WHERE table_name = 'preset' ORDER BY column_name"
        shown = ["3", "1.005", "2.5", "'-3'::integer", "7", "'3000000000'::bigint", "'-1.50'::numeric"]
        self.assertEqual([default for (default,) in self.db.execute(query)], shown)
        self.db.execute("DROP TABLE preset")

    def test_a_character_is_shown_with_its_spaces(self):
        def ask(query):
            return self.db.pgconn.exec_params(query, [b"a  "], [1042])

        self.assertEqual(ask(b"SELECT $1 FROM plans ORDER BY 1").get_value(0, 0), b"a  ")
        self.assertEqual(ask(b"SELECT coalesce($1, 'b')").get_value(0, 0), b"a  ")
        self.assertEqual(ask(b"SELECT concat(c, 'b') FROM (SELECT $1 AS c) s").get_value(0, 0), b"a  b")

    def test_errors_have_a_position_or_a_hint(self):
        with self.assertRaises(psycopg.errors.UndefinedColumn) as raised:
            self.db.execute("SELECT 'é', nothing FROM plans")
        self.assertEqual(raised.exception.diag.statement_position, "13")
        with self.assertRaises(psycopg.Error) as raised:
            self.db.execute("SET undeclared = 'refuse'; WHAT IF (DELETE FROM plans) SELECT * FROM revenue")
        self.assertEqual(raised.exception.sqlstate, "WI001")
        self.assertIn("DELETE FROM plans", raised.exception.diag.message_hint)

    def test_a_search_path_given_at_connection_is_a_list_of_names(self):
        self.db.execute('CREATE SCHEMA lower; CREATE SCHEMA "Lower"; CREATE TABLE place AS SELECT 0')
        self.db.execute('CREATE TABLE lower.place AS SELECT 1; CREATE TABLE "Lower".place AS SELECT 2')
        for path, place in ("Lower,public", 1), ('"Lower",public', 2), (r"lower\,\ public", 1):
            with psycopg.connect(options=f"-c search_path={path}") as db:
                self.assertEqual(db.execute("TABLE place").fetchall(), [(place,)], path)
        for path in r"lower\ public", "lower,", '"lower':
            with self.assertRaisesRegex(psycopg.OperationalError, "invalid value"):
                psycopg.connect(options=f"-c search_path={path}")

    def test_a_capture_is_made_though_the_temporary_schema_is_first(self):
        self.db.execute("SET search_path = pg_temp, public")
        self.assertEqual(self.db.execute("SELECT current_schema()").fetchall(), [("pg_temp",)])
        self.db.execute("CREATE CAPTURE lasting AS SELECT count(*) FROM plans; DROP CAPTURE public.lasting")

    def test_a_name_that_is_cast_to_regclass_is_read_as_any_other(self):
        self.db.execute('CREATE TABLE mixed (lower integer); CREATE TABLE "Mixed" (upper integer)')
        query = "SELECT attname FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0"
        for name, column in ("Mixed", "lower"), (" PUBLIC . mixed", "lower"), ('"Mixed"', "upper"):
            self.assertEqual(self.db.execute(query.format(f"'{name}'")).fetchall(), [(column,)])
            self.assertEqual(self.db.execute(query.format("%s"), [name], prepare=True).fetchall(), [(column,)])
        with self.assertRaises(psycopg.errors.UndefinedTable):
            self.db.execute(query.format("'absent'"))

    def test_what_pg_catalog_does_not_list_is_no_error(self):
        self.db.execute("CREATE TABLE unlisted (n integer); CREATE SCENARIO emptied AS (DELETE FROM unlisted)")
        self.db.execute("CREATE CAPTURE counted AS SELECT count(*) FROM unlisted")
        for name, columns in ("emptied.counted", [("count",)]), ("whatif.captures", []):
            query = f"SELECT attname FROM pg_attribute WHERE attrelid = '{name}'::regclass"
            self.assertEqual(self.db.execute(query).fetchall(), columns)
        self.db.execute("DROP CAPTURE counted; DROP SCENARIO emptied; DROP TABLE unlisted")
        self.assertEqual(self.db.execute("SELECT current_setting('max_index_keys')").fetchone(), ("32",))

    def test_a_subquery_on_pg_catalog_may_have_a_window(self):
        first = "SELECT row_number() OVER () = 1 FROM pg_namespace WHERE nspname = 'public'"
        self.assertTrue(self.db.execute(f"SELECT count(*) > 0 FROM pg_class WHERE relname = '' OR ({first})").fetchone()[0])

    def test_a_password_is_changed_as_psql_does_it(self):
        verifier = self.db.pgconn.encrypt_password(b"new", b"ada").decode()
        self.db.execute(f"CREATE USER ada PASSWORD 'old'; ALTER USER ada PASSWORD '{verifier}'")
        psycopg.connect(user="ada", password="new").close()

    def test_a_pipeline(self):
        with self.db.pipeline():
            cursors = [self.db.execute("SELECT %s + 1", [n]) for n in range(50)]
        self.assertEqual([cursor.fetchone()[0] for cursor in cursors], list(range(1, 51)))

    def test_a_query_that_only_mentions_the_catalog_keeps_its_exact_arithmetic(self):
        row = self.db.execute("SELECT 100 / 60.0 AS version, 'pg_class'").fetchone()
        self.assertEqual(row[0], Decimal("1.6666666666666667"))


main()
