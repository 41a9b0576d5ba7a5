# An export to S3 is called failed, though its file is there

State: mended
Class: faults
Found by: a tester (a model)

**How it showed.** A proxy answered 503 to the completion of an upload that the store had carried out. The repeated request got 404, and `COPY` got `58000`, which says that nothing was written.

**Cause.** The layer that waits out a busy store remembered a doubt only after a 500. It took every 503 for the store's own, which does nothing.

**Fix.** Any status of 500 or more leaves a write in doubt, so the statement gets `40003`. [The options](../real-stores.md).

**Test.** `session`'s `real_stores::a_refusal_is_in_doubt_after_a_503_and_not_after_a_429`.

**Cost.** A write that S3 first throttles and then refuses gets `40003`, though nothing was written.
