"""An analyst with no privilege makes everybody's calls of a function fail, by giving a capture in `public` the function's signature as its name.

Promise: P71. For a bare name, another's capture comes after all else in the path (docs/sql.md).
What happens: the administrator's `SELECT fee(1)` gets 42883, and cannot make `public.fee(integer)` either.
Cause: `SearchPath::has_function` (crates/tables/src/schemas.rs) takes any entry whose name begins with `fee(` for a function.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE SCHEMA billing; CREATE FUNCTION billing.fee(x integer) RETURNS integer RETURN x * 2")
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "SET search_path = public, billing")
    ann = cluster.connect(user="ann", password="a long phrase")
    lab.must(ann, "CREATE CAPTURE fee AS SELECT 1")
    assert lab.run(admin, "SELECT fee(1)") == [(2,)], "the control fails"
    print(lab.run(ann, 'CREATE CAPTURE "fee(integer)" AS SELECT 1'))
    got = lab.run(admin, "SELECT fee(1)")
    print(f"we give {got}\nright   [(2,)]")
lab.verdict(got != [(2,)], "an analyst's capture hides a function")
