# One flipped bit in one voter's database made a table vanish, and its files were deleted

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A bit of a table's key was flipped in one etcd's file. Nodes that asked that voter answered `42P01`,
and collected the table.

**Cause.** etcd does not check its database, and our records had no checksums.

**Fix.** A ledger holds the digest of all names and values, and other records end in a checksum of key and value. An
answer that fails is asked again of another voter. Each voter compares its keys with the others' every five seconds, and
gives way if a sound quorum differs twice running. After a change by a node of 0.2, which keeps no ledger, the digest is
taken anew.

**Test.** `simulation::catalogs::nothing_is_deleted_or_answered_by_a_false_catalog_and_the_true_one_brings_all_back`,
`the_ledger_is_added_up_and_made_anew_after_a_change_by_version_0_2`, and the script, in `bugs/mended`.

**Cost.** New keys, and 16 bytes after each record, which 0.2 ignores. A commit reads the whole state where it read the
names, and each such read hashes all names.
