# WHY NOT gives a row that no relaxing makes: its JSON has a key "place in item 1", and relaxed_sql is another query than the captured one

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The explanation shows [{"value": 9, "place in item 1": 1}, …], and its SQL gives that. Asked for the true value, or with any other use of the
alias, such as l ->> 0, WHY NOT gets 0A000. Control: the same with a name for the column.

**Cause.** Numbering in language/src/relaxable/numbering.rs wraps an item of FROM in SELECT *, row_number() under the same alias. That changes what the bare
alias means. Searched::may_give_a_row in capture/src/why_not/written.rs then puts the wrong query's row in the place of the right one.

**Fix.** An item's name keeps its meaning when its rows are numbered. A function's value keeps it as a column's name, and a row that is taken whole is given again, without the number, by a lateral subquery.

**Test.** `a_number_is_no_part_of_a_whole_row` in `relaxed_sql.rs`.

**Cost.** Longer relaxed SQL for such queries.
