# The members of a table's array or JSON list come out sorted by value, and not in their own order

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So a list that is rebuilt is another list. Array_agg over unnest of {zone,audit,mail} gives {audit,mail,zone}, and jsonb_agg over an
invoice's lines shuffles them. It is stored so by INSERT … SELECT, and a capture has it too. With GROUP BY id, as people write it, all invoices are shuffled.
Control: the same with WITH ORDINALITY and an ORDER BY.

**Cause.** expose_order and ordering_input in language/src/build/inherit.rs count a series' place only if the rows below it have an order or are the unit. A
table has none, so the place is dropped and the tie is broken by the members' values.

**Fix.** A plan's order is derived by one exhaustive match, which knows [runs](../runs-of-rows.md). A series' place and a lateral side's order follow the identity of their row.

**Test.** `dialect/runs.sql`, `the_members_of_lists_keep_their_order` in `relaxed_sql.rs`, and `whatif-bench fuzz --orders`.

**Cost.** Where such an order shows, one more window over the rows that have the lists, and a digest of each list.
