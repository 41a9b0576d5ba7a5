# The files of a failed Databricks job were loaded

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** A folder that was written twice, since its first job failed, gave each row twice.

**Cause.** The `_started_` and `_committed_` markers were skipped, and never read.

**Fix.** `lake/src/files/commits.rs` leaves out the files of failed jobs and tasks, and replaced ones. It follows the
maker's description, and has met no real Databricks folder.

**Test.** `load_folders::only_what_databricks_has_committed_is_loaded`.
