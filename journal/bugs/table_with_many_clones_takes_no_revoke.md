# Once 800 clones with long names pin a table, it can be neither revoked nor dropped

State: mended
Class: refused
Found by: a tester (a model) of durability

**How it showed.** `REVOKE` and `DROP TABLE` got `53400`.

**Cause.** As in [many_captures_block_a_revoke.md](many_captures_block_a_revoke.md).

**Fix.** The same bound, which goes by the bytes of the names.

**Test.** `a_table_with_as_many_captures_as_it_takes_can_be_revoked_and_dropped` in `session/tests/it/overlaps.rs`.

**Cost.** The same.
