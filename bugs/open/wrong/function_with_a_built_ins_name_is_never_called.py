"""Outside `public`, a function may take a built-in's name. Its bare calls then go to the built-in, though it fits better: 'ab' for 'a-b'.

Promise: P135, P12. A call means what it means in PostgreSQL; a function with a built-in's name is to get 0A000 (docs/sql.md).
Cause: `function::create` (crates/session/src/function.rs) asks `is_built_in` of the name with its schema, and a bare call of that name never looks for a user's function.
"""

import lab

MAKE = "CREATE FUNCTION concat(a text, b text) RETURNS text RETURN a || '-' || b"
CALL = "SELECT concat('a'::text, 'b'::text)"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    for it in sql, oracle:
        lab.must(it, "CREATE SCHEMA mine; SET search_path = mine")
    assert lab.run(sql, CALL) == lab.run(oracle, CALL), "the control fails"
    made, _ = lab.run(sql, MAKE), lab.must(oracle, MAKE)
    got, right = lab.run(sql, CALL), lab.must(oracle, CALL)
    print(f"{made}\nwe give {got}\nright   {right}")
lab.verdict(
    got != right and not made.startswith("ERROR 0A000"),
    "a function is accepted, and the built-in is called in its place",
)
