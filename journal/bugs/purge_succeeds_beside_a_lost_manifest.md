# `PURGE` succeeded and erased nothing while another table's manifest was lost

State: mended
Class: security
Found by: a second reader

**How it showed.** On a lone node, the manifest of one table was removed from the disk. A row was deleted from another table, and
`PURGE` of that table succeeded. The row stayed on the disk until the first table was dropped.

**Cause.** A manifest that cannot be read may list anything, so while there is one no file is collected. `PURGE` also passes over
entries that it cannot read, though one may be a capture of the table.

**Fix.** A purge does all that it can, and then ends with `WI004` if `whatif.unreadable` lists anything (`session/src/purge/mod.rs`).

**Test.** `tables::an_unreadable_entry_spoils_no_listing_and_can_be_dropped`.

**Cost.** No purge succeeds until what is unreadable has been restored or dropped.
