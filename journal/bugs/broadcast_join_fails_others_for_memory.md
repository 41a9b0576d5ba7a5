# A join's small side was copied for every node, and other statements failed for that memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** On 24 nodes of 512 MiB, a side of 23 MB took 400 MiB on the asking node, on no statement's account.

**Cause.** Each request was encoded into a buffer of its own.

**Fix.** A long task's bytes are a piece of each request's body, and are not copied (`format::encode_around`). The bytes on the
wire are the same.

**Test.** `a_shared_part_is_not_copied_and_the_bytes_are_the_same` in `format`. Every test that sends a large side to other nodes
takes this path.

**Cost.** None.
