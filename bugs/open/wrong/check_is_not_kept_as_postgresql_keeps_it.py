"""After ALTER TABLE, a CHECK admits rows that PostgreSQL's refuses: one of the whole row misses a new column, and a retyped one loses its casts.

Promises: 107 and 111 (a change of type that would give a CHECK another meaning gets 0A000).
Causes: `bound_check` in session/src/constraints/add.rs freezes a whole row into today's columns, and nothing binds it again for ADD COLUMN.
`refit` in follow.rs binds the text again for a new type, where PostgreSQL keeps the implicit casts; `check_literals_stay` looks only at quoted literals.
Refusing the constraint, or the ALTER, is a right outcome too.
"""

import lab

CASES = {
    "a (id integer, CHECK (length(to_jsonb(a)::text) < 30))": ("ADD note text", "1, repeat('x', 99)"),
    "b (seconds integer CHECK (round(seconds) / 2 <> 1))": ("ALTER seconds TYPE numeric", "2.5"),
}

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()

    def is_refused(table, alteration, row):
        text = f"CREATE TABLE {table}; ALTER TABLE {table[0]} {alteration}; INSERT INTO {table[0]} VALUES ({row})"
        got, right = lab.run(db, text), lab.run(oracle, text)
        print(f"{text}\n  we give {got}\n  right   {right}")
        assert right.startswith("ERROR 23514")
        return got.startswith(("ERROR 23514", "ERROR 0A000"))

    assert is_refused("c (seconds integer CHECK (seconds < 2))", "ALTER seconds TYPE numeric", "2.5"), (
        "the control fails"
    )
    shows = not all([is_refused(table, *rest) for table, rest in CASES.items()])
lab.verdict(shows, "a row that breaks a CHECK is stored")
