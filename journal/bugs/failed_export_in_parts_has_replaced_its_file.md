# A `COPY … TO` of over 10 MiB fails with 58000, and has replaced its file

State: mended
Class: lost
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** S3 completed the upload, its answer was lost, and the repeated request got 404.

**Cause.** The last try's refusal was taken for that of all.

**Fix.** A refusal is plain only at the first try. Otherwise the code is 40003.

**Test.** `copy_s3::an_export_that_is_refused_only_when_it_is_repeated_is_in_doubt`.

**Cost.** It goes by the words of `object_store`'s message, which that test holds.
