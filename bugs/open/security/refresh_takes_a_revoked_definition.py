"""REFRESH CAPTURE gives a user the new definition of a function whose right she has lost.

Promise: P74, P138. A revocation holds at once for new statements.
What happens: `SELECT price(1)` gets 42501. Her REFRESH succeeds, and her scenarios then compute the new formula at any value.
Cause: `by_names` (crates/capture/src/build/refresh.rs) calls `Transaction::write_out_views` (crates/tables/src/write_out.rs), which throws
away the list of what was used. Only the tables are checked.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    (
        lab.must(admin, "CREATE TABLE t (v integer); INSERT INTO t VALUES (1)"),
        lab.must(admin, "CREATE FUNCTION price(x integer) RETURNS integer RETURN x + 1"),
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON t TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    (
        lab.must(ann, "CREATE CAPTURE hers AS SELECT sum(price(v)) FROM t ALLOW (UPDATE t SET v)"),
        lab.must(ann, "REFRESH CAPTURE hers"),
    )
    assert lab.run(ann, "WHAT IF (UPDATE t SET v = 0) TABLE hers") == [(1,)], "the control fails"
    lab.must(admin, "REVOKE EXECUTE ON FUNCTION price(integer) FROM PUBLIC")
    lab.must(admin, "CREATE OR REPLACE FUNCTION price(x integer) RETURNS integer RETURN x + 4242")
    assert str(lab.run(ann, "SELECT price(1)")).startswith("ERROR 42501"), "the control fails"
    refreshed, got = lab.run(ann, "REFRESH CAPTURE hers"), lab.run(ann, "WHAT IF (UPDATE t SET v = 0) TABLE hers")
    print(f"we give {refreshed}, and {got}\nright   ERROR 42501, and [(1,)]")
lab.verdict(got != [(1,)], "a refresh takes the definition of a revoked function")
