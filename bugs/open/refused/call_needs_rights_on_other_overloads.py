"""A user who may call fee(integer) gets 42501, since she may not call fee(text).

Promise: P138, P71. A caller needs EXECUTE on the function that she calls, and SELECT on what that reads.
Cause: `Writer::definitions_for` (crates/tables/src/write_out.rs) notes as `used` every overload with so many arguments, before the binder picks one.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE FUNCTION fee(x integer) RETURNS integer RETURN x * 2")
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, "SELECT fee(1)") == [(2,)], "the control fails"
    lab.must(
        admin, "CREATE FUNCTION fee(x text) RETURNS integer RETURN 0; REVOKE EXECUTE ON FUNCTION fee(text) FROM PUBLIC"
    )
    assert str(lab.run(ann, "SELECT fee('a'::text)")).startswith("ERROR 42501"), "the control fails"
    got = lab.run(ann, "SELECT fee(1)")
    print(f"we give {got}\nright   [(2,)]")
lab.verdict(got != [(2,)], "a call needs rights on an overload that it does not call")
