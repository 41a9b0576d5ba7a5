# The reply comes before the commit

**The problem.** An error promises that nothing was written, and drivers send the statement again. But a lone statement committed inside the session, and its protocol then still had work that could fail. A reading of all that followed the commit found:

| After the commit | Could give |
|---|---|
| The columns were compared with those described | `0A000`, which asyncpg and JDBC retry unasked |
| The formats were counted, and the columns | `08P01`, `53400` |
| A malformed `Close` between `Execute` and `Sync` | `08P01` |
| Instants were shown in the session's zone | an error of a value |
| The guard of the rows checked the rights again, if the commit had taken half a second | `42501`, `WI002` |
| An answer over HTTP was counted, and then made into JSON | `53400`, `53200` |
| `BACKUP` waited for the audit log | the log's error |
| The end of a message was governed and could be stopped, though a capture had committed and nothing was left to do | `57014`, `57P01` |

| Option | |
|---|---|
| Move the one check that the testers had met | It leaves the other seven, and the next one. |
| Send the rows first and commit then, as PostgreSQL does | Not built. A lone statement is run again after a conflict, which is possible only while its client has seen nothing. Every `RETURNING` would have met `40001`. |
| Call every later error `40003` | Truthful, but a driver would no longer prepare again after an `ALTER TABLE`, and a plain mistake would need a look at the table. |
| **Make the whole reply before the commit** | Chosen. The session asks its `Recipient` for it in each attempt. The protocol gets `Executed::Committed`, which has bytes and no rows, so new work on rows cannot land after the commit. |

The wire writes a result to a socket or to memory by the same code (`Outlet`).

**What is left after a commit,** and gives `40003`:

- `BACKUP` has its number only afterwards. Its columns are tried beforehand, with no rows.
- A response over HTTP is put together once all statements have ended.
- A reply that does not fit one buffer waits for its client. The first plan was to let nothing stop it, which is just how [silent clients kept a node's memory](bugs/unread_returning_keeps_other_statements_out.md). So it can be stopped again. To spill it instead would hold a disk for as long.

**Cost.** The rows of a lone write are in memory as values and as bytes while it commits. It also waits for the audit log before it commits, if it returns rows and its names stand for more than it says.
