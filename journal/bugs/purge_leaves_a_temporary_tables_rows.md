# PURGE of a temporary table succeeded, and left its deleted rows on the disk

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A block made a temporary table and deleted a row of it. After `PURGE TABLE`, the row's text was still in a segment.

**Cause.** Temporary files are collected by whole writes, and a write runs while any table has one of its files.

**Fix.** If the session still keeps a file that no table has, `PURGE` of a temporary table gives `WI004`, and names `DISCARD TEMP` as
what removes it (`session/src/purge/`). It does not itself copy the session's tables out of that write.

**Test.** `a_purge_of_a_temporary_table_succeeds_only_if_its_older_files_go` in `session/tests/it/versions.rs`.

**Cost.** The error also comes if the unused file was another temporary table's.
