# A `BACKUP` or `RESTORE` that fails has committed the earlier statements of its message

State: mended
Class: lost
Found by: a tester (a model) that checked a record of requests against the promises

**How it showed.** `DROP TABLE t; RESTORE FROM` a mistyped path failed, and the table was gone. So were the rows of `DELETE …; BACKUP TO …`.

**Cause.** Like a statement that writes a capture, both first committed their message's implicit block.

**Fix.** After a write that is not committed they get `25001`, and the message is undone, as with PostgreSQL's `VACUUM`. To check the path before that commit would not do:
a restore needs the drops committed before it reads the files, and either can still fail later.

**Test.** `backups::a_backup_or_a_restore_commits_nothing_that_came_before_it_in_its_message`.

**Cost.** A message that writes and then backs up needs a `COMMIT` between the two.
