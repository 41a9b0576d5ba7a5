# MERGE

**The problem.** Late corrections update some rows and add others. PostgreSQL finds a row that is changed twice by its address, and ours have none.

| Option | |
|---|---|
| Rewrite the table through a full join | Not built. It costs the table, and not the change. |
| An `UPDATE … FROM` for each clause | Not built. A later clause would see the earlier one's rows, and two matches would pass. |
| **One join, whose pairs become lookups** | Chosen. A row is changed twice just if the edits change fewer rows than there are pairs. The pairs are held in memory, hence the limit of four million. |

**What failed.** The optimiser tested `WHEN … AND 4 / d = 1` before the join, and so divided by zero in rows that the clause was not for. An `OFFSET 0` now stands between them.
And a `MERGE` whose matched clauses all did nothing skipped its join, and with it an error of PostgreSQL's. The comparison with PostgreSQL found both.

**Measured** once, at `opt-level = 1` on a busy machine: one node, four million calls, and a source of which half matches. In milliseconds, `MERGE` against an `UPDATE … FROM` and an `INSERT`:

| Source rows | On the id | On the id and the customer |
|--:|--:|--:|
| 10 | 60 against 47 | 50 against 108 |
| 1,000 | 92 against 83 | 91 against 118 |
| 200,000 | 507 against 877 | 539 against 1,331 |

With two columns it also lists each one's values, which skips files. `UPDATE … FROM` does not, and took 1,061 ms of processor time for ten rows, against 98.
