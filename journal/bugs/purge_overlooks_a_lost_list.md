# `PURGE` succeeded and left the erased rows, while another table had lost a list

State: mended
Class: security

Found by: a second reader of the trees of lists, before their release

**How it showed.** On a lone node, one list of a large table was damaged. Another table's rows were deleted and purged. Its file in that list's shard stayed, and `whatif.unreadable` was empty.

**Cause.** A list that cannot be read spares its whole shard, as it must. But `PURGE` looked only for lost manifests.

**Fix.** `whatif.unreadable` also has each name with a lost list, and so `PURGE` gives `WI004`. The holders vouch for the lists, and no table's file is read for that.

**Test.** `no_purge_is_said_to_be_whole_while_another_tables_list_is_lost` in `session/tests/it/lists.rs`.
