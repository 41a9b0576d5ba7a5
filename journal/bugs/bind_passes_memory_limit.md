# One `Bind` took a node to many times its memory

State: mended
Class: crash
Found by: a tester of the clients

**How it showed.** An analyst sent a binary `numeric[]` of 150,000 zeros of scale 16383, which is 1.8 MB. A node of 512 MiB
passed 2 GiB, and no timeout stopped it. So did 60,000 parameters of `1e131000`.

**Cause.** Parameters were decoded on no account, and only their bytes on the wire were counted.

**Fix.** Unless they are very short, they are decoded on an account, which a timeout or a cancel stops. Decoded, they may
take 8 MiB, and that size is what the session is counted as keeping.

**Test.** `protocol::parameters_are_bounded_once_they_are_decoded`.

**Cost.** A `Bind` of more than 128 bytes opens one more account. That was not measured.
