"""In a transaction, a function in INSERT … VALUES does not see the rows that were just inserted. A primary key is then committed twice.

Promises: 36 (a transaction reads its own writes), 107 and 12.
What happens: after ids 1, 2 and 3, `next_id()` gives 2. No constraint objects, and the table has two rows with id 2 for good.
Cause: a run of INSERTs waits in `Gathered` (load/src/gathered.rs). `Session::execute` writes them out before any statement but a
`Command::Insert`, and it asks before functions are written out. Only then does this one become a `Change` with a subquery, which reads the
table, and checks its constraints (`check_written`), without the rows that wait. Nor are those checked when they are written.
"""

import lab

SET_UP = """CREATE TABLE plans (id integer PRIMARY KEY, name text);
CREATE FUNCTION next_id() RETURNS integer LANGUAGE sql AS 'SELECT coalesce(max(id), 0) + 1 FROM plans'"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()

    def stored(connection, last_id):
        inserts = [f"INSERT INTO plans VALUES ({row})" for row in ("1, 'a'", "2, 'b'", "3, 'c'", f"{last_id}, 'd'")]
        for text in "TRUNCATE plans", "BEGIN", *inserts, "COMMIT":
            lab.run(connection, text)
        return lab.must(connection, "SELECT * FROM plans ORDER BY name")

    def agrees(last_id):
        got, right = stored(db, last_id), stored(oracle, last_id)
        print(f"{last_id}\n  we have {got}\n  right   {right}")
        return got == right

    lab.must(db, SET_UP), lab.must(oracle, SET_UP)
    assert agrees("(SELECT max(id) + 1 FROM plans)"), "the control fails"
    shows = not agrees("next_id()")
lab.verdict(shows, "a primary key is stored twice")
