# relaxed_sql lacks its row if a recursion has a sorted or listed seed, and a LIMIT cuts through the partners of one row

State: open
Class: wrong
Found by: a developer (a model), while mending [the ties of a round](relaxed_sql_cannot_break_a_recursions_ties.md)

**How it showed.** The seed is `VALUES (1), (2)`, and the step joins each row to its children. We take a round by the seed's row and then by value, and PostgreSQL as its join gives the children.

**Cause.** That order needs the place of each row's first ancestor, for which the recursion has no column. `relaxable/rounds.rs` can sort only by columns that it has.

**Fix.** None yet. Either relaxed SQL carries the seed's number in a further column, which changes what `UNION` takes for equal, or every such recursion numbers its rounds, which puts it on one node.

**Test.** `bugs/open/wrong/relaxed_sql_leaves_the_partners_of_a_sorted_seed_tied.py`, which is expected to fail.
