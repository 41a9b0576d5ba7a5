# An export that fails leaves its parts on S3

State: mended
Class: faults
Found by: a tester (a model)

**How it showed.** S3 refused the last of four parts. The export got `58000`, and 30 MiB of rows stayed where no listing shows them. A cancelled export left its parts too.

**Cause.** The upload was aborted on two of its ways out. The library's writer takes the upload with it when it waits for the last parts, and a cancelled statement is only dropped.

**Fix.** Dropping an upload that is not complete aborts it (`lake/src/files/upload.rs`), whatever the way out.

**Test.** `session`'s `real_stores::an_upload_whose_last_part_is_refused_is_aborted` and `an_upload_that_is_cancelled_is_aborted`.

**Cost.** The abort is sent beside the error, and no longer before it. A node that dies still leaves its parts.
