# One analyst's half-read results made other users' smaller statements fail for memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Nineteen suspended portals filled the budget for rows in transit, and a `GROUP BY` of another user got `53200`.

**Cause.** Both that budget and the operators' pool refused whoever asked last. And a suspended portal that was stopped kept its
rows, while the node took them for freed.

**Fix.** Both know whose their bytes are, and leave out the statements that wait for their clients. Near the node's limit all
those count as one holder, and a suspended portal that is stopped lets go at once. Among working statements the largest is refused
first. A query that would fit alone then starts again, in turn (`dataflow/src/crowding.rs`).

**Test.** `waiting::half_read_results_take_no_memory_from_a_query_and_are_the_first_to_lose_theirs`,
`waiting::queries_that_fit_alone_are_delayed_by_each_other_and_not_refused`.

**Cost.** A query that is crowded out does its work again, and may repeat its notices. One that can never fit hears so up to a
minute later on a busy node.
