# UPDATE … RETURNING gets 0A000 if a subquery sums floats, though the stored value is a right answer

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `RETURNING` was a second query, and was refused wherever that might differ from the first.

**Fix.** The values of `RETURNING` are bound in the plan of the change itself, and become functions of the stored row along with the edit. Both refusals are gone, also that of a row with several partners. See [one value for a statement's source](../one-source.md).

**Test.** `upserts::returning_runs_no_subquery_of_its_statement_again` and `returning_shows_the_partner_that_the_write_has_taken` in `session`.

**Cost.** None: the other tables are read once, and no longer twice.
