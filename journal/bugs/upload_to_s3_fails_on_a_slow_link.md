# An export to S3 fails over a slow link

State: mended
Class: faults
Found by: a tester (a model)

**How it showed.** Over a steady 8 Mbit/s, which carries its 46 MB in 46 s, an export got `58000` after 181 s.

**Cause.** The library gives each request 30 s in all. Four parts of 10 MiB shared the link, timed out together, and were sent again together.

**Fix.** A body of over 256 KiB has 30 s, and one more for each 16 KiB. [The options](../real-stores.md).

**Test.** `session`'s `real_stores::a_large_body_has_longer_than_other_requests`.

**Cost.** A store that takes a whole part and then stays silent keeps it for eleven minutes, and it is not sent again.
