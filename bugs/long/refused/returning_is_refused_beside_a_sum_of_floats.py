"""UPDATE … RETURNING gets 0A000 if a subquery sums floats, though the stored value is a right answer.

Promise: 115, less exception 44, which came from marking `returning_shows_a_value_that_was_not_stored` mended by this refusal.
Cause: `change` in session/src/change.rs computes RETURNING by a second query, and not from the rows that it has written.
"""

import lab

TABLES = """CREATE TABLE calls (id integer, minutes double precision); INSERT INTO calls SELECT n, 1.0 / n FROM generate_series(1, 100000) n;
CREATE TABLE totals (minutes double precision); INSERT INTO totals VALUES (0)"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, TABLES)

    def returns_what_it_stores(aggregate):
        returned = lab.run(
            db, f"UPDATE totals SET minutes = (SELECT {aggregate}(minutes) FROM calls) RETURNING minutes"
        )
        print(aggregate, returned)
        return returned == lab.must(db, "TABLE totals")

    assert returns_what_it_stores("max"), "the control fails"
    shows = not returns_what_it_stores("sum")
lab.verdict(shows, "RETURNING is refused beside a sum of floats")
