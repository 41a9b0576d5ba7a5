# A scenario, a view or a capture that an earlier version stored could keep that version's mistake

State: mended
Class: wrong
Found by: a reader of the documents

**How it showed.** On a folder of 0.2.2, [a scenario over a table that was then
renamed](named_scenario_loses_its_renamed_table.md) gave the baseline, [a view over a capture under a named
scenario](view_misreads_a_replaced_capture.md) or [in a question](view_does_not_bind_its_question.md) mixed up the columns of the replaced capture, and [a captured
count](null_operand_hides_another_operands_error.md) missed a division by zero.
On a folder of 0.2, a view and a scenario with `code = N'a '` were [read as `'a '`](stored_text_of_0_2_is_refused.md), and so missed
the `'a'` that PostgreSQL finds. So was a capture with `IN (N'a ')`.

**Cause.** The fixes go by what is recorded when a table is renamed, a view is made or a query is captured. Earlier
versions did not record it. `N'a '` was respelled so that the definition could still be read.

**Fix.** An entry now tells that it has those records (`Entry::is_complete`). One that does not is looked at more closely.

- **A scenario** gets `42P01` if it changes a name that nothing has, unless former names or a capture's pins show that this was none of the tables that are asked (`check_older_scenarios` in `capture/src/ask/renamed.rs`).
- **A view** gets the missing records when it is read (`tables/src/older_views.rs`). A capture's order of columns comes from another mention of it, or from the view's own columns, and a bare name in a question stands for the one relation that has it.
  If the query goes by positions and the order is in doubt, or several schemas have the name, it gets `55000`.
  So it does if that relation is neither in `public` nor in a schema that the view has or reads, since the right one may only be dropped for now (`formats/older-views.slt`).
  At first any `GROUP BY 1` or compared subquery counted as going by positions, which refused everyday views. It now does only with a `*` of its own.
- **A capture** is in doubt if its terms compute something that can fail only after a test for NULL, or if its query has such an operand beside a `CASE` with a NULL branch (`may_skip_an_operand` in `provenance/src/flaws.rs`).
- **`N'a '`** becomes `N'a'` where it is compared, and `'a '` where it is only shown. Any other is left to be refused, as is each that a capture does more than show (`language/src/parse/stored.rs`).

**Test.** `formats::what_an_earlier_version_stored_is_answered_rightly_or_refused`, on folders that 0.2.2 and 0.2 wrote.
Of 383 random captures that were aimed at the NULL operand and made by 0.2.2, 11 differed from PostgreSQL before and none after, and 14 were in doubt.

**Cost.** An optional field in every entry. Some older records that were right are refused with those that were not, and [the manual](../../docs/operating.md#upgrading) says what to make again:
a scenario over a dropped table that no capture knows, a view with a list of aliases over a capture's `*`, and a capture whose operands never are NULL, which is rerun until it is refreshed and gets `WI001` if its tables are gone.
