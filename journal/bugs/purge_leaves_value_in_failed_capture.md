# An erased value stays in the catalog, in a failed capture's reason

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** Any user could read it in `whatif.captures`.

**Cause.** The error's message was stored whole.

**Fix.** A message about data is cut off before the first value that it could quote. The client still gets all of it.
`PURGE` cuts every stored reason likewise, for those of version 0.2; their old bytes leave the catalog's file only when
its pages are used again.

**Test.** `neither_a_bound_nor_a_failure_keeps_a_value_that_was_erased` in `session/tests/it/versions.rs`.

**Cost.** The stored reason says less.
