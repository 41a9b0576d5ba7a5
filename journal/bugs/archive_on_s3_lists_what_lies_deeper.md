# An archive on S3 takes objects in deeper folders for its own files, so its latest backup can be neither listed nor restored

State: open
Class: refused
Found by: a tester (a model) of the operator's tools

**How it showed.** One archive is a bucket, and another is begun at `backups/2027` in it. Once that has more backups, `SHOW BACKUPS` and `RESTORE` of the first get `58P01`. By reading, a backup can also succeed without files that it needs, if the inner prefix is `entries`.

**Cause.** `Bucket::sizes_in` in `lake/src/files/bucket.rs` lists without a delimiter, and keeps each key's last part.

**Fix.** None yet. List only what lies directly in the folder.

**Way round.** Put no archive inside another.

**Test.** `bugs/open/refused/archive_on_s3_lists_what_lies_deeper.py`.

**Cost.** None.
