# A statement stood still, with whatever it held, while its client did not read a notice

State: mended
Class: crash
Found by: a second reader

**How it showed.** On a socket that takes nothing, work that gives a notice never ended. It was found by reading, and no node was seen to hang by it.

**Cause.** While a notice was being sent, the statement was not polled. It might then hold its turn among crowded queries, or the lock under which its
node renews its lease.

**Fix.** A notice is sent as far as the socket takes it at once, and the rest goes with the next output.

**Test.** `socket::tests::work_goes_on_in_bounded_memory_while_its_notices_are_not_read`.

**Cost.** A client that is behind gets a notice later.
