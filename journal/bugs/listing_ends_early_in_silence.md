# Only the first page of a spoilt S3 listing was loaded

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** 1,000 of 1,200 files, with success. Pages that overlap gave a file twice.

**Cause.** `object_store` takes any XML for a last page.

**Fix.** `bucket::Strict` refuses a page that is no listing, or is truncated and has no token. Each key counts once, and
must lie in the folder. The first fix refused sound pages whose token came last, which a second reader found.

**Test.** `copy_s3::a_listing_gives_each_object_once_or_fails_the_load`.

**Cost.** None.
