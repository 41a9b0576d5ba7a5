"""A user without EXECUTE gets a function's result in the error of preparing `SELECT salt()::integer`, as any driver does before it runs a statement.

Promise: P138, P74. A function's caller needs EXECUTE.
Cause: `describe_at` (crates/session/src/dispatch.rs) binds a prepared statement without `access::clear`. Binding inlines the function and folds constants.
"""

import lab

STATEMENT = "SELECT salt()::integer"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    (
        lab.must(admin, "CREATE FUNCTION salt() RETURNS text RETURN 'pepper-4242'"),
        lab.must(admin, "REVOKE EXECUTE ON FUNCTION salt FROM PUBLIC"),
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, STATEMENT).startswith("ERROR 42501"), "the control fails"
    got = (
        ann.pgconn.prepare(b"", STATEMENT.encode()).error_message or ann.pgconn.describe_prepared(b"").error_message
    ).decode()
    print(f"we give {got}\nright   42501, or a description")
lab.verdict("pepper-4242" in got, "preparing a statement tells the result of a function that its user may not call")
