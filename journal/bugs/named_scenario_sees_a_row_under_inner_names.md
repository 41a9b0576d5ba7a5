# After an unrelated ADD COLUMN, a named scenario that makes JSON of a row gets keys such as "usd #9ac5e547c3ed4de2"

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So it sets the fees to NULL. To_jsonb(p) ->> currency is the usual way to pick a column by a value. The revenue under the scenario goes from
12 to NULL, with no notice, for the capture and for the table. The same statement, typed, still gives 12. Control: the scenario before the table is altered, and
its statement afterwards.

**Cause.** name_as_bound in tables/src/matching.rs gives each column that the text does not mention a name apart, and whole_row in language/src/bind/nested.rs
makes keys of those names.

**Fix.** A stored scenario's name for an altered table shows the binder just the columns that the scenario knew, under their names of then. A plain `UPDATE` or `DELETE` goes by that too. See [whole rows after an `ALTER`](../whole-rows-after-an-alter.md).

**Test.** `a_stored_whole_row_keeps_its_columns_or_fails` in `whatif/tests/it/definitions.rs`.

**Cost.** None.
