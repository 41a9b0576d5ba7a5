# On small nodes under far too many scenarios, a few were refused for memory and not delayed

State: mended
Class: refused
Found by: not recorded

**How it showed.** With 120 analysts on 16 one-core nodes of 256 MiB, 12 scenarios of 711 got `53200`.

**Cause.** A query that was crowded out started again for only 40 s, however long the line before it, lost its place every 20 s, and
met new rivals each time. And a window that fitted the operators' pool was refused for the rows that its own sort had yet to hand it.

**Fix.** A query keeps its place, and gives up only after 24 attempts in its own turn, or 1,000 in all. On each node, the statement that
was crowded out first is judged as if it were alone (`scheduler/src/precedence.rs`), and near the node's limit its rivals start again in its
place. Beside rivals, a statement of up to half the limit starts again, where one of over a third failed. A lone statement's windows are
judged apart from its other operators.

**Test.** `a_statement_that_was_crowded_out_goes_before_newcomers_but_lets_small_ones_by` in `dataflow` and in `table_executor`,
`a_query_waits_for_as_long_as_those_before_it_take`, `a_window_that_fits_is_not_refused_for_its_own_sorts`, and
`the_largest_starts_again_beside_rivals_unless_it_is_first_in_line_and_fails_alone`.

**Cost.** Under such a load a query may [wait for minutes with no reply](crowded_query_goes_a_minute_without_a_reply.md), where it was
refused within one. The operators' pool and the
budget for rows in transit can be overdrawn by that one statement, so the node's own limit is reached more often.
