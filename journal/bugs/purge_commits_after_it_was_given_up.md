# A `PURGE` whose node paused could commit after another node had given it up

State: mended
Class: security
Found by: not recorded

**How it showed.** A node was paused past its lease, after it had announced a purge and before it had begun the commit. The controller's node took
the purge over, found nothing committed or pending, and withdrew it. The first node then went on, committed and was killed. Nothing was
pending, and the captures kept the deleted rows.

**Cause.** The commit's write began after the announcement, so it could outlive that.

**Fix.** It begins first (`session/src/purge/mod.rs`). Whoever sees the announcement sees that write too, and waits until it has failed or been committed.

**Test.** `contention::a_purge_begins_the_write_of_its_commit_before_it_announces_its_captures`.

**Cost.** The write of such a purge is lost with its node's lease, like any other, and the statement begins again or fails.
