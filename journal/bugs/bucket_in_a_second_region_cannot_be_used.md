# A bucket in a second region cannot be used

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** A backup to a bucket outside `AWS_REGION` got "Received redirect without LOCATION".

**Cause.** Every client was made for the one region, and the library does not follow S3's 301.

**Fix.** A request that is refused with another region's name is signed again and sent there. The bucket's client remembers the region.

**Test.** `session`'s `real_stores::a_bucket_is_followed_to_its_region`, and `lake`'s `only_the_endpoints_of_aws_move_with_the_region`. Neither AWS nor any store with regions was tried.

**Cost.** One refused request for each such bucket and node.
