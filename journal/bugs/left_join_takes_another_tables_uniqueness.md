# A DELETE on a left-joined table left padded rows that a rerun does not have

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** With three left joins, deleting one of two partners left each order in the answer twice.

**Cause.** The query was planned once to collect questions about unique keys, and once with the answers, which were
handed out in order. But an answer changes which questions come next.

**Fix.** An answer is kept with its question, and the query is planned again until it asks nothing new.

**Test.** `crates/whatif/tests/golden/chain_of_left_joins.slt`.

**Cost.** The query is planned once for each such question. For what 0.2 made in this way, see
`captures_of_0_2_keep_wrong_terms`.
