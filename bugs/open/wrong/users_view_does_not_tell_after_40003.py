"""After 40003 `pg_roles` shows a user unchanged, with no sign of a pending write, and the change takes effect later.

Promise (docs/sql.md, Errors): "The outcome of a write is unknown, and the system views will tell".

What happens: two of five nodes are lost while an administrator promotes and demotes users. Some statements get 40003. For as long as
the two are away, the view shows those users as they were. When the two return, the changes take effect: an analyst is an administrator.

Cause: a proposal that lacks a fourth voter waits, and cannot be withdrawn. `whatif.tables` and `whatif.captures` show such a write
as pending, and `pg_roles`, the only view of users, has nothing of the kind.
"""
import signal, threading, time
from lab import *

USERS = [f"u{number}" for number in range(18)]


def change_until_refused(cluster, user, node, outcomes):
    with cluster.connect(node) as db:
        turn = 0
        while not failed(outcome := run(db, f"ALTER USER {user} {('ADMINISTRATOR', 'ANALYST')[turn % 2]}")): turn += 1
    outcomes[user] = outcome


def look(cluster):
    """Every column, so that any new sign of a pending write would be seen."""
    with cluster.connect(0) as db:
        cursor = db.execute("SELECT rolname, * FROM pg_roles")
        return {row[0]: dict(zip([column.name for column in cursor.description], row)) for row in cursor}


with Cluster(n=5, flags=["--memory-mib", "512", "--unreachable-timeout-s", "4"]) as c:
    c.whole()
    for user in USERS: must(c.connect(), f"CREATE USER {user} PASSWORD 'long enough to be taken'")
    for attempt in range(3):  # the nodes must be lost in the milliseconds of some commit
        outcomes = {}
        writers = [threading.Thread(target=change_until_refused, args=(c, user, n % 3, outcomes)) for n, user in enumerate(USERS)]
        for writer in writers: writer.start()
        time.sleep(2), c.kill(3, 4, sig=signal.SIGSTOP), c.kill(3, 4)
        for writer in writers: writer.join()
        time.sleep(8)
        before = look(c)
        c.start(3, 4), c.wait(3, 4), c.whole(), time.sleep(5)
        after = look(c)
        doubted = [user for user, outcome in outcomes.items() if outcome.startswith("ERROR 40003")]
        late = [user for user in doubted if before[user] != after[user] and not before[user].get("pending")]
        print(f"attempt {attempt + 1}: {len(doubted)} changes got 40003, and {len(late)} took effect after the view had shown that they had not")
        if late: break
for user in late[:3]: print(f"  8 s after 40003: {user} is an administrator: {before[user]['rolsuper']}; in the end: {after[user]['rolsuper']}")
verdict(bool(late), "a change to a user takes effect after the system views have said that it did not")
