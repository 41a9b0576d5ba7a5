"""A prepared write with RETURNING is committed, and then reported failed. asyncpg and JDBC send it again unasked, so it is applied twice.

Promise: 32. A failed statement has changed nothing, unless its code is 40003 or WI004. Also 88.
What happens: a column is added while a program has `UPDATE … RETURNING *` prepared, as drivers do by themselves, and as JDBC's generated keys are asked for.
Its next run gets 0A000, "cached plan must not change result type", as in PostgreSQL. But here the update stays: after the driver's retry, a fee of 10 has cost 20.
A `DELETE … RETURNING *` loses its rows: they are gone, and the client has only the error.
Cause: crates/server/src/wire/connection.rs, `start_in_session`, calls `check_columns` after `execute`, in which a lone statement has committed.
"""

import lab
import psycopg

TABLE = "DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id integer, balance integer); INSERT INTO accounts VALUES (1, 100)"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def is_truthful(connection, statement, change):
        """Whether the table has changed just if the statement has succeeded."""
        connection.prepare_threshold = None
        lab.must(connection, TABLE)
        raw = connection.pgconn
        raw.exec_(b"DEALLOCATE ALL")
        assert (
            raw.prepare(b"write", statement.encode()).status
            == raw.exec_prepared(b"write", [b"0"]).status - 1
            == psycopg.pq.ExecStatus.COMMAND_OK
        )
        lab.must(connection, change)
        code = raw.exec_prepared(b"write", [b"1"]).error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        left = lab.must(connection, "SELECT id, balance FROM accounts")
        print(
            f"{'ours ' if connection is sql else 'right'} {change}; {statement}\n        error {code}, and the table has {left}"
        )
        return (code is None) == (left != [(1, 100)])

    WRITES = [
        "UPDATE accounts SET balance = balance - 10 WHERE id = $1 RETURNING *",
        "DELETE FROM accounts WHERE id = $1 RETURNING *",
    ]
    ADDITION = "ALTER TABLE accounts ADD note text"
    assert all([is_truthful(oracle, it, ADDITION) and is_truthful(sql, it, "SELECT 1") for it in WRITES]), (
        "the control fails"
    )
    shows = not all([is_truthful(sql, it, ADDITION) for it in WRITES])
lab.verdict(shows, "a write that gets 0A000 has been committed")
