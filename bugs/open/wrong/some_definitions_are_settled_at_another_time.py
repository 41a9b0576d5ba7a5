"""A parameter's type, a portal's table, a new column's scale and a view's columns are settled earlier or later than PostgreSQL settles them.

Promise (promises/list.md, P10 and P30): statements, `CREATE TABLE AS` and views are PostgreSQL's. Each case has the name of its page in the journal.
"""
import struct
from lab import *


def send(connection, kind, body=b""):
    """Sends one message of the extended protocol and a Sync, past the driver, and waits until the server is ready."""
    with socket.socket(fileno=os.dup(connection.fileno())) as raw, raw.makefile("rb") as replies:
        raw.settimeout(30)
        raw.sendall(kind + struct.pack("!i", len(body) + 4) + body + b"S\0\0\0\4")
        while True:
            tag, length = struct.unpack("!ci", replies.read(5))
            reply = replies.read(length - 4)
            assert tag != b"E", reply
            if tag == b"Z": return


def text_parameter_is_typed_afresh(connection):
    must(connection, "CREATE TABLE m (id text); INSERT INTO m VALUES ('9'), ('10')")
    connection.pgconn.prepare(b"delete", b"DELETE FROM m WHERE id > $1")
    must(connection, "ALTER TABLE m ALTER id TYPE integer USING id::integer")
    connection.pgconn.exec_prepared(b"delete", [b"9"])
    return must(connection, "SELECT id FROM m ORDER BY 1")


def portal_that_writes_finds_its_tables_late(connection):
    must(connection, "CREATE SCHEMA other; CREATE TABLE other.k (i integer); CREATE TABLE k (i integer)")
    must(connection, "BEGIN")
    connection.pgconn.prepare(b"insert", b"INSERT INTO k VALUES (1)")
    send(connection, b"B", b"portal\0insert\0" + bytes(6))
    must(connection, "SET LOCAL search_path = other")
    send(connection, b"E", b"portal\0" + bytes(4))
    must(connection, "COMMIT")
    return must(connection, "SELECT count(*) FROM public.k")


def constant_case_loses_the_declared_scale(connection):
    must(connection, "CREATE TABLE t (fee numeric(6,2)); CREATE TABLE u AS SELECT CASE WHEN true THEN fee END AS fee FROM t")
    return must(connection, "INSERT INTO u VALUES (1.2345); SELECT fee FROM u")


def view_does_not_bind_its_question(connection):
    """Its rows before and after the capture is replaced."""
    must(connection, "CREATE TABLE lines AS SELECT 100 AS revenue, 60 AS cost; CREATE CAPTURE sums AS SELECT revenue, cost FROM lines")
    must(connection, "CREATE VIEW v (revenue, cost) AS SELECT * FROM (WHAT IF (UPDATE lines SET cost = 50) SELECT * FROM sums) q")
    before = must(connection, "TABLE v")
    must(connection, "CREATE OR REPLACE CAPTURE sums AS SELECT cost, revenue FROM lines")
    return must(connection, "TABLE v"), before


with Cluster() as c, postgres() as oracle:
    ours = c.connect()
    cases = text_parameter_is_typed_afresh, portal_that_writes_finds_its_tables_late, constant_case_loses_the_declared_scale
    outcomes = {case.__name__: (case(ours), case(oracle)) for case in cases}
    outcomes["view_does_not_bind_its_question"] = view_does_not_bind_its_question(ours)
for name, (got, right) in outcomes.items(): print(f"{name}: we give {got}, right is {right}")
verdict(any(got != right for got, right in outcomes.values()), "something is settled at another time than in PostgreSQL")
