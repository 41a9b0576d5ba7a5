# A table of 1,200 columns with long names can never be purged, so its deleted rows cannot be erased

State: open
Class: refused
Found by: a tester (a model) of durability

**How it showed.** Each `PURGE` gets `53400`, and a capture keeps the deleted customer. With 600 columns it works.

**Cause.** `Announcement::make` in `session/src/purge/unattended.rs` puts each column's name and id into a note of at most 64 KiB.

**Fix.** None yet. Keep that note's size apart from the table's width.

**Way round.** Give the columns shorter names.

**Test.** `bugs/open/refused/wide_table_can_never_be_purged.py`.

**Cost.** None.
