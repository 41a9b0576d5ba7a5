# A typed scenario's whole row still has a column's former name, if that word is an alias or another relation's column

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The answer is silently wrong. After RENAME n TO m, `DELETE FROM c n WHERE to_jsonb(n) ->> 'm' = '10'` deletes nothing under WHAT IF. 0.6 is
wrong too, and in the control as well. Control: the same under another alias.

**Cause.** name_as_typed (tables/src/matching.rs) keeps the former name if the word is in `written` or `carried`, which are searches for words.

**Fix.** None yet.

**Test.** `bugs/open/wrong/alias_gives_a_typed_whole_row_a_columns_former_name.py`, which is expected to fail.
