# RETURNING gets 0A000 beside row_number(), DISTINCT ON or an ordered string_agg, if their table merely has a column of plain numeric

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `RETURNING` was a second query, and was refused unless its plan was steady. A window over rows with a plain `numeric` is not, even if nothing reads that.

**Fix.** The values of `RETURNING` are bound in the plan of the change itself, and become functions of the stored row along with the edit. Both refusals are gone, also that of a row with several partners. See [one value for a statement's source](../one-source.md).

**Test.** `upserts::returning_runs_no_subquery_of_its_statement_again` in `session`.

**Cost.** None.
