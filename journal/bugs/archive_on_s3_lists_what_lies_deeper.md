# An archive on S3 takes objects in deeper folders for its own files

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools

**How it showed.** With one archive beneath another's `backups`, the outer one could be neither listed nor restored. Beneath `entries`, a backup left out files that it needed.

**Cause.** The listing had no delimiter, and kept only the last part of each key.

**Fix.** Only the objects directly in a folder are listed.

**Test.** `copy_s3::an_archive_does_not_take_a_deeper_ones_files_for_its_own`.

**Cost.** None.
