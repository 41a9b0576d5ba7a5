# A commit builds only on its own history

**The problem.** A commit merges three versions: its snapshot's, its own and today's. It tells what others have done by ids and version numbers, which is right only if
the snapshot is an ancestor of today's names. Two things take names back: [a restore](bugs/transaction_from_before_a_restore_overwrites_it.md) and
[a recovery](bugs/transaction_from_a_given_up_catalog_erases_later_rows.md). After either, an open transaction found that nobody had written, and put its old version back.

| Option | |
|---|---|
| Refuse where today's number is lower than the snapshot's | Later writes raise it again. |
| Give restored entries new ids | Views, captures, scenarios and pins all record ids. It does nothing for a recovery. |
| Have each version name its ancestors | It grows with a table's writes, for as long as a transaction may be open. |
| End every session | A node learns of either only after the fact, and schedules have no session. |
| **Let each snapshot say which history it is of** | Chosen. |

Only the last was built. A history is the catalog's epoch, with a value that each restore sets in its first commit (`Names::descend_from`). Each attempt to commit a transaction or a capture
compares them (`Transaction::check_history`). A restore that comes between that and the swap changes the names which the swap expects.

After a restore an older snapshot is still a true state of the past, and its files are kept, so it may be read. After a recovery it may never have been, so a block's next lookup fails too.
A statement or cursor that has all its inputs goes on: files are named by their content, so it gives the rows of its snapshot or an error.

A recovery cannot always tell that it has lost nothing, so every one counts.
