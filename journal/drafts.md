# A write is a draft until it is checked

**The problem.** Whatever wrote rows gave them to the transaction at once, and five kinds of write then each called the checks that they thought due. A large `MERGE` called one [too early](bugs/merge_in_lots_ignores_restrict.md).

| Option | |
|---|---|
| Move that call | The sixth kind of write would choose again. |
| Check at the commit alone | PostgreSQL gives the error at the statement, and `RESTRICT` needs the edits, which a commit has lost. |
| A token that each write returns, and the check consumes | The rows would be in the transaction all the same, and a token can be dropped. |
| **A draft that holds the rows** | Chosen. `load` writes into a `Draft`, and only `Draft::check` puts the version into the transaction. A write that forgets it stores nothing, which every test sees. |

The draft knows what was done to it, and so picks the checks: an insert's, one edit's, or those by files and then `RESTRICT` for each edit. Edits in lots do not fit in memory together, so the draft holds a future that makes each again. Added rows join the version only at the check. That is what lots needed already, so a `MERGE` can now insert first.

Rows that an `INSERT` spells out are checked before they are written, so that a run of them can share a file. They are `CheckedRows`, which only that check makes. `ALTER TABLE` and `PURGE` still put their versions themselves.

**Cost.** None measured. A `MERGE` or an upsert that comes to one edit now gets that edit's check, which reads fewer columns.
