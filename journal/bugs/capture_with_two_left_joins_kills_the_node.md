# A capture over two left joins aborted the node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `CREATE CAPTURE` panicked with "the questions are the same".

**Cause.** The query was planned once to collect questions about unique keys, and once with the answers, which were
handed out in order. But an answer changes which questions come next.

**Fix.** An answer is kept with its question, and the query is planned again until it asks nothing new.

**Test.** `crates/whatif/tests/golden/chain_of_left_joins.slt`.

**Cost.** The query is planned once for each such question.
