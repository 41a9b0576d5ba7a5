# sources() gives both of two identical rows where a LIMIT is over a join or under an aggregate

State: open
Class: wrong

**How it showed.** `LIMIT 1` took one of two rows that were alike, and both were given as sources.

**Cause.** There, `provenance/src/lineage.rs` traces rows by their values.

**Fix.** None yet. `sources_gives_both_twins_under_a_limit` carries the row through the limit, but only in a plan without
joins and aggregates.

**Test.** `bugs/open/wrong/sources_gives_both_twins_over_a_join.py`.

**Cost.** None.
