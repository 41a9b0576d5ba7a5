"""Under SERIALIZABLE, every COPY … FROM by itself gets XX000 after all its rows were read, if the search path has a schema other than public.

Promises: 12, 37 and 55. The message is `"sales." was looked up after it had been let go`. In a block the same COPY succeeds.
Cause: `copy` in load/src/statements.rs narrows the snapshot to its table (`Transaction::narrow_to`). The commit then checks all that was
looked up (`Reads::check` in tables/src/reads.rs), which includes the schemas of the search path.
"""

import lab
import psycopg

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE SCHEMA sales; CREATE TABLE sales.calls (id integer); SET search_path = sales, public")

    def loads(level):
        lab.must(db, f"TRUNCATE calls; SET default_transaction_isolation = '{level}'")
        try:
            with db.cursor().copy("COPY calls FROM STDIN") as copy:
                copy.write("1\n2\n")
        except psycopg.Error as error:
            print(level, error.sqlstate, error)
        return lab.must(db, "SELECT count(*) FROM calls") == [(2,)]

    assert loads("repeatable read"), "the control fails"
    shows = not loads("serializable")
lab.verdict(shows, "a serializable COPY fails")
