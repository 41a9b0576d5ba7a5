# While S3 does not answer, no timeout or cancel stops a `COPY … TO`

State: mended
Class: faults
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** An export with a timeout of 2 s still ran after 65 s.

**Cause.** The mend of [a cancelled export](cancelled_export_replaces_the_file.md) made the last request a commit, which nothing stops.

**Fix.** It can be stopped, and then gets 40003.

**Test.** `copy_s3::an_export_that_has_replaced_its_file_does_not_say_that_it_failed`.

**Cost.** None.
