# A bucket with Object Lock takes no backup

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** `BACKUP` got `58000`, with S3's demand for a checksum.

**Cause.** The library sends none unless `AWS_CHECKSUM_ALGORITHM` is set, which no page named.

**Fix.** A `PUT` that gets 400 is sent again with `Content-MD5`. If that is taken, all later ones to the bucket have it. [The options](../real-stores.md).

**Test.** `session`'s `real_stores::a_bucket_that_demands_checksums_gets_them`.

**Cost.** A `PUT` that gets 400 for another reason is sent twice.
