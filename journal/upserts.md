# `ON CONFLICT` and `RETURNING`

**The problem.** PostgreSQL has both as steps of writing one row. Our rows have no identity, and a write is one edit of all files at once.

| For `ON CONFLICT` | |
|---|---|
| Rewrite it as a `MERGE` | Not built. Rows of one statement conflict with each other, in order and on several keys, which no join tells. |
| **Read the stored keys once, and walk the proposed rows in memory** | Chosen. The updates are then [a `MERGE`'s pairs](merge.md), and share its edits and checks. |

A row may be met twice if only the last meeting updates it. So the update is first tried for all meetings but the last, and must do nothing there.
`DO UPDATE` may also change the key itself, and a later row with the old key is then inserted. A round for each meeting would have followed that, at a query for each.
But two later rows would meet each other, so only the last meeting but one can free a key without an error. That takes one more query.

Two upserts can both find a key free. The commit finds the repeat, and used to say `23505`, which is just what the clause is there to prevent. For such a transaction it is now a conflict, which a lone statement retries.
To note the whole table as read would have made any two upserts conflict.

| For `RETURNING` | |
|---|---|
| The difference of the two versions' files | Not built. A file that is written again has unchanged rows too. |
| Apply the edit to the old version | Not built. An edit has lost the other tables of `FROM`, and a large change is made in lots. |
| **A second query over the versions that the statement began with** | Chosen. It finds the rows twice, which costs a second scan. |

That query has a row for each partner in `FROM`, and the write takes one of them. The two counts differ just if some row had several, and the statement is then refused and undone.
If neither `SET` nor `RETURNING` reads the partners, the query has a semi join, and so gives each row once. Otherwise it would have to choose the partner that the write chose, which was not built.

The second query did not last: [one-source.md](one-source.md) has what took its place, which is the second option after all.
