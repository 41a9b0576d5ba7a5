# A stranger takes 500 MiB of a node with HTTP headers that never end

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** Users' statements failed on a small node.

**Cause.** hyper holds 408 KiB for each of 1,024 sockets by default.

**Fix.** It holds 16 KiB.

**Test.** `long_headers_are_refused` in `whatif/tests/it/http.rs`.

**Cost.** Longer headers get 431.
