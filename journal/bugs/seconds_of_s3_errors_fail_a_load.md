# A few seconds of S3's status 500 fail a load

State: mended
Class: faults
Found by: a tester (a model)

**How it showed.** In half a minute of `500 InternalError` a load got `58P01` after 8 s. As long a spell of 503 was waited out.

**Cause.** Only 429 and 503 had our three minutes. All else had the library's ten tries, whose pauses start at 0.1 s.

**Fix.** 500 has them too. A write that got one may have been carried out, so a refusal after it is passed on as a 500, and leaves the outcome unknown. [The options](../real-stores.md).

**Test.** `session`'s `real_stores::internal_errors_are_waited_out_and_leave_a_refusal_in_doubt`.

**Cost.** A store that answers 500 for good keeps a statement for three minutes.
