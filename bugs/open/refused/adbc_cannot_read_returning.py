"""ADBC cannot run a write with RETURNING: 0A000.

Promise: 87 and 115. ADBC works, and RETURNING gives PostgreSQL's rows. The manual bars a change only from WITH and from scenarios.
What happens: the driver reads every result through `COPY (…) TO STDOUT (FORMAT binary)`, and COPY takes no change. The statement here is the driver's own.
Cause: crates/language/src/bind/query.rs takes the brackets of COPY for a subquery. A mend must not let an error of the export follow the commit.
"""

import lab
import psycopg

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(statement):
        def outcome(connection):
            lab.must(connection, "DROP TABLE IF EXISTS t; CREATE TABLE t (id bigint)")
            try:
                with connection.cursor().copy(f"COPY ({statement}) TO STDOUT (FORMAT binary)") as copy:
                    sent = b"".join(map(bytes, copy))
            except psycopg.Error as error:
                sent = f"ERROR {error.sqlstate}: {error.diag.message_primary}"
            return sent, lab.must(connection, "TABLE t")

        got, right = outcome(sql), outcome(oracle)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return got == right

    assert agrees("SELECT 9::bigint"), "the control fails"
    shows = not agrees("INSERT INTO t VALUES (9) RETURNING id")
lab.verdict(shows, "COPY refuses a write with RETURNING")
