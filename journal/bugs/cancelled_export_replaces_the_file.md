# A `COPY … TO` that fails with 57014 has replaced its file

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** An export with `OVERWRITE` was cancelled during its upload. The client was told so, and the earlier file was gone.

**Cause.** The statement could be interrupted in its last step, which went on.

**Fix.** It passes the point of no return just before the file appears, on S3 and in a folder. If that step fails without a plain refusal, the code is 40003.

**Test.** `copy_s3::an_export_that_has_replaced_its_file_does_not_say_that_it_failed`.

**Cost.** The upload of the last parts cannot be cancelled.
