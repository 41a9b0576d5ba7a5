# After a table was renamed and captured anew, its named scenarios gave the baseline

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A scenario `spring` doubled the prices in `products`. After `ALTER TABLE products RENAME TO goods` and a new capture over `goods`,
`spring.takings` gave the baseline without a notice. So did `WHAT IF (SCENARIO spring) SELECT … FROM goods`.

**Cause.** Only a capture that was made before the rename knew the old name. For all else the statement was one on some other table, which has no effect.

**Fix.** A table remembers its former names. A capture answers to one of those for as long as nothing else has it (`capture/src/ask/renamed.rs`).
A question that reads the table itself gets `42P01`, with the new name.

**Test.** `crates/whatif/tests/golden/renames_after_a_capture.slt`.

**Cost.** An optional field in a table's record, of up to 64 names. A rename that an earlier version made is not known, so scenarios from before it have to be
written anew. A node of an earlier version forgets the names when it writes to the table.
