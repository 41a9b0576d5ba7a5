# Windows that spill, and joins by a prefix

## Windows

Taking out the copies of ten million events failed, since a window held all its rows.

| Option | Why not, or why |
|---|---|
| DataFusion's sort below the window | It merges runs into one order that nobody needs, and its batches overrun the pool when rows are wide. |
| **Scatter by the hash of the partition, and take each file alone** | Nothing is merged. What fits never touches the disk, and groups spill by the same code. |

What is sorted is a short entry for each row, so that wide rows are copied once.

**A wrong guess.** `DISTINCT ON` still failed after that. The fault was not the window's: a plain `ORDER BY` of the same rows failed too. A sort now sizes its batches by its first rows.

## Prefixes

`dialled LIKE prefix || '%'` has no key, so every call met every prefix.

| Option | Why not, or why |
|---|---|
| A trie in the join | Both executors and the circuits would each need one. |
| **A series over the text's beginnings, and a join on those** | It is plain algebra, so scenarios, refreshes and shuffles have it at once. The condition stays, and decides. |

It is used for inner joins in which a text would meet 32 prefixes or more.

A decorrelated subquery was computed for all outer rows, also those that `WHERE` then dropped. That filter is now repeated on the subquery's domain. It is marked, so that an older capture's plan still counts as the same, and it is left out where a scenario can change what it reads.

On a development build and a busy machine, with 20,000 prefixes:

| Calls | Before | Now | PostgreSQL |
|---|---|---|---|
| 1,766 of 100,000 | over 40 s, as reported | 0.15 s | 4.3 s |
| 100,000 | | 2.8 s | |
| 1,766, in a scenario | | 0.12 s | |
