"""A crash leaves `REVOKE role FROM a, b, …` half done for good: the first members have lost the role, and the others keep it.

Promise: docs/promises.md: of writes, "none is ever half there". docs/access.md: roles, `GRANT` and `REVOKE` "are PostgreSQL's", where the
statement is atomic. docs/errors.md: once nothing is pending, a transaction "sees whether it took effect".
What happens: the node is killed as soon as another session sees that the first member has lost the role. After the restart nothing is
pending, and whoever checks that member concludes that the statement took effect. Most of the others can still read the table.
Cause: `memberships::change` (server/src/memberships.rs) makes one commit for each member.
"""
import threading
import time
import lab

MEMBERS = [f"analyst_{i}" for i in range(150)]
COUNT = "SELECT count(*) FROM pg_auth_members"


def members_after_revoke(is_killed):
    lab.must(db := cluster.connect(), f"GRANT pricing TO {', '.join(MEMBERS)}")
    (revoke := threading.Thread(target=cluster.sql, args=(0, f"REVOKE pricing FROM {', '.join(MEMBERS)}"))).start()
    while revoke.is_alive() and not (is_killed and lab.failed(lab.run(db, f"SET LOCAL ROLE {MEMBERS[0]}; TABLE prices"))): time.sleep(0.001)
    cluster.kill(0), revoke.join(), cluster.start(0), cluster.wait(0)
    for _ in range(100):
        if cluster.sql(0, "SELECT name FROM whatif.pending"): time.sleep(0.3)
    print("members:", count := lab.must(cluster.connect(), COUNT)[0][0], "pending:", cluster.sql(0, "SELECT name FROM whatif.pending"),
          "the first and the last:", [cluster.sql(0, f"SET ROLE {MEMBERS[i]}; TABLE prices") for i in (0, -1)])
    return count


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    for name in "pricing", *MEMBERS: lab.must(db, f"CREATE ROLE {name}")
    lab.must(db, "CREATE TABLE prices AS SELECT 9 AS fee; GRANT SELECT ON prices TO pricing")
    assert members_after_revoke(False) == 0, "the control fails"
    shows = any(members_after_revoke(True) for _ in range(3))
lab.verdict(shows, "one REVOKE has taken effect for some of its members only")
