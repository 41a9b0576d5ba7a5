"""INSERT … VALUES … ON CONFLICT DO UPDATE … RETURNING gives its rows in another order than VALUES, and in a different one from run to run.

Promise: 115. PostgreSQL always returns them as they are listed, and clients pair them by place: Django's `bulk_create(update_conflicts=True)`
gives each object the key of the row at its place. So they silently get each other's ids. Plain INSERT and DO NOTHING keep the order here too.
Cause: `insert` in session/src/upsert.rs returns the updated rows, in the order of a hash map and a join, and then the new ones.
"""

import lab

TABLE = "CREATE TABLE plans (id integer, code text UNIQUE, price integer); INSERT INTO plans VALUES (102, 'b', 0), (104, 'd', 0), (106, 'f', 0)"
UPSERT = "INSERT INTO plans VALUES {} ON CONFLICT (code) DO UPDATE SET price = excluded.price RETURNING id, code"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, TABLE), lab.must(oracle, TABLE)

    def agrees(codes):
        text = UPSERT.format(", ".join(f"({ord(code)}, '{code}', 5)" for code in codes))
        got, right = lab.run(db, text), lab.must(oracle, text)
        print(f"{text}\n  we give {got}\n  right   {right}")
        return got == right

    assert agrees("zxwy"), "the control, in which all rows are new, fails"
    shows = not all([agrees("abcdef"), agrees("fedcbaxyzw")])
lab.verdict(shows, "an upsert returns its rows out of order")
