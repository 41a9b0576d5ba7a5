"""A transaction cannot commit after a `REVOKE` on a table to which it writes nothing any more.

Promises: 74 (a revocation holds "at the commit for open writes") and 36.
What happens: an analyst inserts into `drafts`, undoes that by `ROLLBACK TO`, and inserts into `notes`. `drafts` is revoked. Her `COMMIT` gets 42501 for
`drafts`, and the note is not stored. She has read nothing of `drafts`.
Cause: `ROLLBACK TO` restores the transaction's changes, but not the rights that they need (tables/src/needs.rs).
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'")
    lab.must(admin, "CREATE TABLE drafts (id integer); CREATE TABLE notes (id integer)")
    ann = cluster.connect(user="ann", password="a long phrase")

    def commit_after(undone):
        lab.must(admin, "GRANT INSERT ON drafts, notes TO ann")
        lab.must(ann, f"BEGIN; SAVEPOINT s; {undone}; ROLLBACK TO s; INSERT INTO notes VALUES (1)")
        lab.must(admin, "REVOKE INSERT ON drafts FROM ann")
        print(undone, "->", outcome := lab.run(ann, "COMMIT"))
        return outcome

    assert commit_after("SELECT 1") == "COMMIT", "the control fails"
    shows = "42501" in commit_after("INSERT INTO drafts VALUES (1)")
lab.verdict(shows, "a write that was rolled back still needs its right")
