# A resumed read through a store that ignores ranges loaded its first rows twice

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** 150,000 rows of 100,000.

**Cause.** `object_store` does not check that the answer to a resumed read is the part that it asked for.

**Fix.** `bucket::Strict` refuses any answer to a range that is not that range, and a read fails unless it has exactly
the bytes that were listed.

**Test.** `copy_s3::a_resumed_read_does_not_take_the_whole_object_for_its_rest`.

**Cost.** None.
