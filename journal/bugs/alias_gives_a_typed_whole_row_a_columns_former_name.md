# A typed scenario's whole row still has a column's former name, if that word is an alias or another relation's column

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The answer is silently wrong. After RENAME n TO m, `DELETE FROM c n WHERE to_jsonb(n) ->> 'm' = '10'` deletes nothing under WHAT IF. 0.6 is
wrong too, and in the control as well. Control: the same under another alias.

**Cause.** name_as_typed (tables/src/matching.rs) keeps the former name if the word is in `written` or `carried`, which are searches for words.

**Fix.** A captured table always has the names of today, and the binder knows a former name as a second way to call a column
(`language/src/bind/former_names.rs`). The searches for words in typed statements are deleted. See [the decision](../whole-rows-after-an-alter.md).

**Test.** `whole_rows::a_typed_whole_row_is_that_of_today_whatever_words_stand_around_it`, beside PostgreSQL.

**Cost.** A whole row has today's key also for a column that the statement calls by its former name, and lacks a dropped column.
