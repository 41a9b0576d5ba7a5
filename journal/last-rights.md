# The last rights to what is dropped

## The problem

A cursor and a commit judge their rights again on the entry as it is now. Once that was dropped they went by what they had seen,
so [a reload undid a `REVOKE`](bugs/drop_undoes_a_revoke_for_cursors_and_commits.md).

## What was weighed

Only the last was built, and none was measured.

| Option | Why not, or why |
|---|---|
| Refuse whatever was dropped | Every analyst's running query would fail at each reload. |
| Watch the grants in the background | It misses a drop that follows at once. |
| Keep the last manifest | It keeps files, which `PURGE` must be rid of. |
| A value in the catalog for each drop | It must be collected, though no node can tell when the last cursor has ended. It would be in backups, and a commit could drop fewer names. |
| **An epitaph in the record of the superseded manifest** | Chosen. The drop writes that record anyway, and it stays until every node with a lease has seen it. Each node keeps the latest epitaphs in memory. |

A node that lacks the epitaph refuses. One commit spells out 8 KiB of grants, and has digests for the rest: those let work go on only if no grant has changed at all.
