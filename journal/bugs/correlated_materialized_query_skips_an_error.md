# Some errors in rows that no answer needs still went unraised

State: mended
Class: wrong
Found by: a developer (a model)

**How it showed.** We gave the rows that the query has without the failing value, where PostgreSQL fails. These forms had no [side check](../side-checks.md).

| Where | Cause | Fix |
|---|---|---|
| A materialised `WITH` query that reads an outer row | Once it is decorrelated, it is computed for rows that no outer row asks for. | It is searched before that. Its check is then a subquery of just the rows that ask (`side_checks/per_row.rs`). |
| Two grouped sides of a join that both have no rows and a failing one-time test | Each was checked only if the other had a row. | One is also checked if the other would fail. |
| A member of an `IN` or an array, after one that matches | PostgreSQL computes the whole list. | A member that can fail is computed first. |
| A one-time test over no rows, in a scenario | Its check waited for a second try, and the optimiser dropped it with the rows. | A capture's terms have the check with all that it needs. A check that is due is neither dropped nor gated. |
| An empty answer from replicated tables | The table executor passed over the error of a join's side that no row met. | It does not for a check. |
| `EXISTS` over a materialised query all of whose rows fail | A search may end before any one row. | It takes some row, so it is checked if none is sound. |

Where PostgreSQL fails in some plans only, as when a query is joined to no rows, we give the rows.

**Test.** `golden/side_checks_for_each_row.slt`, `golden/subquery_tested_before_any_row.slt`.

**Cost.** A one-time test that can fail is computed twice. An older capture with a member that can fail in a list falls into doubt at the upgrade.
