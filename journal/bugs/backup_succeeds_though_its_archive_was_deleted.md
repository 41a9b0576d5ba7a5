# A backup whose archive is deleted while it runs reports success

State: mended
Class: lost
Found by: a tester (a model) of durability

**How it showed.** The prefix was emptied during a backup. That wrote its remaining files and its record, and its `RESTORE` got XX001.

**Cause.** Nothing looked again at what had been written.

**Fix.** A backup goes over its files again, until one listing finds them all. It also looks for its mark after each pass and after writing its record, and fails if the mark has gone.

**Test.** `copy_s3::a_backup_whose_files_are_deleted_meanwhile_fails_or_can_be_restored`.

**Cost.** A second listing of each shard's folder.
