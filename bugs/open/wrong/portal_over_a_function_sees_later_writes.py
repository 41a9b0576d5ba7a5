"""A portal whose query reads its table only through a function shows rows that were written after its Bind.

Promise: 42 (a cursor keeps the rows of its moment). asyncpg's cursors are such portals. The same query over the table keeps them.
Cause: `Session::moment` in session/src/session.rs freezes nothing if `statement.relations()` is empty, and asks before functions are written out.
"""

import struct
import lab
import wire

SET_UP = """CREATE TABLE calls (id integer); INSERT INTO calls VALUES (1), (2);
CREATE FUNCTION count_of_calls() RETURNS bigint STABLE RETURN (SELECT count(*) FROM calls)"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(cluster.connect(), SET_UP)
    client = wire.Wire(cluster.port)

    def counted(query):
        (
            client.send(b"Q", "BEGIN"),
            client.send(b"P", "", query, bytes(2)),
            client.send(b"B", "cursor", "", bytes(6)),
            client.send(b"S"),
        )
        (
            client.send(b"Q", "INSERT INTO calls VALUES (3)"),
            client.send(b"E", "cursor", bytes(4)),
            client.send(b"S"),
            client.send(b"Q", "ROLLBACK"),
        )
        rows, ready = [], 0
        while ready < 5:
            kind, size = struct.unpack("!ci", client.input.read(5))
            body, ready = client.input.read(size - 4), ready + (kind == b"Z")
            rows += [body[6:].decode()] * (kind == b"D")
        print(query, rows)
        return rows

    assert counted("SELECT count(*) FROM calls") == ["2"], "the control fails"
    shows = counted("SELECT count_of_calls()") != ["2"]
lab.verdict(shows, "a portal sees a later write")
