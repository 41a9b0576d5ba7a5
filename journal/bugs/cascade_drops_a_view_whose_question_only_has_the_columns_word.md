# `DROP COLUMN … CASCADE` drops a view whose question only has the column's word

State: mended
Class: lost
Found by: a tester (a model) of the fixes

**How it showed.** The question had a cast to `date`, and the table's unread column `date` was dropped.

**Cause.** [The fix for dbt](dbt_cannot_widen_a_varchar.md) took any `42703` for proof. Inside a question, that comes from the text's words.

**Fix.** Only the binder's finding drops a view. Such a view stays, as one does that has the table only in a question.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** A view whose question has the column's word gets `42703` until it is made again.
