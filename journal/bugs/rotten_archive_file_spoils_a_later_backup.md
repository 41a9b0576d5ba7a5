# A file that has rotted in an archive spoils a later backup

State: mended
Class: lost
Found by: a tester (a model) of durability

**How it showed.** One bit flipped in the archive. The next `BACKUP` succeeded, and its `RESTORE` got XX001.

**Cause.** Without `VERIFY`, a file was trusted by its name and length.

**Fix.** Every backup reads the files that it reuses, and writes anew those that are damaged. `VERIFY` is accepted, and changes nothing.

**Test.** `backups::a_backup_copies_what_is_new_and_any_damage_is_named`.

**Cost.** Each backup reads all that it shares with earlier ones, as `VERIFY` did. On S3 that is a request for each file.
