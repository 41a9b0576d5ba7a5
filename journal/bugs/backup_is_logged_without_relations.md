# The audit line of a `BACKUP` lists no relations

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** A search of the log for who had read a table found a `COPY TO`, and no `BACKUP`.

**Cause.** A backup reads the names itself, and not through the transaction whose lookups the line lists.

**Fix.** It notes each name that it copies.

**Test.** `backups::a_backup_copies_what_is_new_and_any_damage_is_named`.

**Cost.** The line is as long as the list of all names.
