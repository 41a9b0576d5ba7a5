# `SERIALIZABLE` commits although a system view that it read has changed

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Two transactions each found `whatif.tables` empty and made a table. Both committed.

**Cause.** Reads are noted by the name of a stored relation, view or scenario. A system view lists names, and notes
none.

**Fix.** A transaction notes each name that it looks up, found or not, also along its search path, and whether it has
listed names (`tables/src/reads.rs`). For `pg_catalog`, `information_schema` and names that were only looked up, just
definitions must be unchanged, so a load beside it is no conflict. A commit that depends on a listing is proposed only
while all names are as it saw them and no other proposal waits, and locks them all until it is enacted. Users, nodes,
health, reruns and running writes are in no snapshot, and are not checked.

**Test.** `contention::a_serializable_transaction_depends_on_what_it_listed_or_looked_for`,
`of_transactions_that_listed_the_tables_and_commit_at_one_instant_one_makes_its_table`, and
`writes::pg_catalog_takes_part_in_transactions`.

**Cost.** More `40001` under `SERIALIZABLE`. Other commits wait for the two steps of one that has listed names.
Serializable commits that looked up the same schema take turns. A block's snapshot is now also taken by
`whatif.captures`.
