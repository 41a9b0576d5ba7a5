# Only the first page of a spoilt S3 listing was loaded

State: mended
Class: wrong

**How it showed.** 1,000 of 1,200 files, with success.

**Cause.** `object_store` takes any XML for a last page.

**Fix.** `bucket::Strict` refuses a page that is no listing, or is truncated and has no token.

**Test.** `copy_s3::a_listing_that_is_not_whole_fails_the_load`.

**Cost.** None.
