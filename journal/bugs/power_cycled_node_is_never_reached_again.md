# A machine that had frozen and been power-cycled was never reached again

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** The node never voted again, and health never returned to 0.

**Cause.** Nothing bounded the TLS handshake, and every later call queued behind it.

**Fix.** The handshake has 5 s, to nodes and to etcd alike, and connections to nodes have TCP keepalive.

**Test.** `a_peer_that_never_shakes_hands_is_given_up` in `transport/grpc.rs`.

**Cost.** None.
