# Some errors in rows that no answer needs still go unraised

State: open
Class: wrong
Found by: a developer (a model)

**How it shows.** We give the rows that the query has without the failing value, where PostgreSQL fails.

| Where | Why it has no [side check](../side-checks.md) |
|---|---|
| A materialised `WITH` query that reads a row of an outer query | Once it is decorrelated, it is computed for rows that no outer row asks for, and a check would fail on those. |
| Two grouped sides of a join that both have no rows and a failing one-time test | Each is checked only if the other has a row. PostgreSQL begins with one of them. |
| A subquery among the members of an `IN`, after one that matches | PostgreSQL computes the whole list. To follow would change the plans that captures have stored. |
| A one-time test over no rows, in a scenario that is answered from terms | Its check waits for a second try, and the first need not compute a test that no row meets. |

Where PostgreSQL fails in some plans only, as when a query is joined to no rows, we give the rows.

**What was tried.** Side checks, which mended the other forms. These were weighed and not built.

**Test.** `bugs/open/wrong/correlated_materialized_query_skips_an_error.py`.
