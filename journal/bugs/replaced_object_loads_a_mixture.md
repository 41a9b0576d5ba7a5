# An object that was overwritten during its load gave rows of both versions

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Row groups of the old and the new Parquet file were stored together.

**Cause.** Each range was fetched from whatever had the key then.

**Fix.** The listing keeps each file's version, and every response is held to it: the ETag on S3, or else size and time.
A local file is opened once, and looked at again after every read.

**Test.** `copy_s3::an_object_that_is_replaced_during_its_load_fails_it`.

**Cost.** One optional field in the description of a file that nodes send each other.
