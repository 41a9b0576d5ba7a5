# A file that got shorter during its load made `COPY` spin for ever

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** The load kept a core until it was cancelled.

**Cause.** `object_store`'s local stream gives empty pieces without end.

**Fix.** Local files are read by our own code, which holds each read to the version that was listed.

**Test.** `files::local::tests::a_file_that_is_shortened_is_an_error_and_not_an_end`.

**Cost.** None.
