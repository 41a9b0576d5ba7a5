# The peer port had no bound on sockets that had not shaken hands

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** From reading: a stranger could take all file descriptors, for 5 s at a time.

**Cause.** Only their time was bounded.

**Fix.** Beyond 1,024, a new one closes the oldest of the address that has the most.

**Test.** `one_socket_too_many_closes_the_oldest_that_has_not_shaken_hands` in `transport/lobby.rs`.

**Cost.** None.
