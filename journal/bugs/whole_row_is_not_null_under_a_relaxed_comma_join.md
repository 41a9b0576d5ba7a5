# WHY NOT gives a false explanation, and a false no_source, for a whole row of a table that is joined with a comma

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** With the join relaxed, to_jsonb(p) is NULL. The search takes it for {"plan": null, …}. So it explains a row whose terms are NOT NULL, which
its own relaxed_sql does not give, and says of the row that this does give that nothing makes it. Control: the same with JOIN … ON.

**Cause.** from.rs in language/src/bind makes a comma's join only with the WHERE, after whole_row in nested.rs has bound the select list and looked for
paddings.

**Fix.** In a relaxable query, each item after a comma gets its presence as soon as it is bound.

**Test.** `a_number_is_no_part_of_a_whole_row` in `relaxed_sql.rs`, and `whatif-bench why-not --whole-rows`.

**Cost.** None. The upgrade doubts the terms for `WHY NOT` of such a capture, whose questions are then answered by reruns.
