# A text file on S3 that took over three minutes could never be loaded

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `58P01` after 180 s, on every try.

**Cause.** `object_store` bounds the whole time of a request and of its retries.

**Fix.** A read that has made progress goes on with a new request from where it is, for the same version.

**Test.** `copy_s3::a_read_goes_on_for_as_long_as_it_makes_progress`.

**Cost.** None.
