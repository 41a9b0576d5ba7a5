# A table of 1,200 columns with long names can never be purged, so its deleted rows cannot be erased

State: mended
Class: refused
Found by: a tester (a model) of durability

**How it showed.** Each `PURGE` gets `53400`, and a capture keeps the deleted customer. With 600 columns it works.

**Cause.** `Announcement::make` in `session/src/purge/unattended.rs` puts each column's name and id into a note of at most 64 KiB.

**Fix.** The note has no columns. Nothing read them.

**Test.** `upkeep::a_wide_table_is_purged`.

**Cost.** None.
