# A `COPY … TO` that fails with 57014 has replaced its file

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** An export with `OVERWRITE` was cancelled during its upload. The client was told so, and the earlier file was gone.

**Cause.** The statement could be interrupted in its last step, which went on.

**Fix.** In a folder, it passes the point of no return just before the file gets its name. On S3, a stop during the last request gives 40003, as does a failure that is no plain refusal.

**Test.** `copy_s3::an_export_that_has_replaced_its_file_does_not_say_that_it_failed`.

**Cost.** After 40003 the client must look at the file.
