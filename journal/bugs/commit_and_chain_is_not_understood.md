# `COMMIT AND CHAIN` is not understood

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It was a syntax error, which failed the block.

**Cause.** The parser lacked it.

**Fix.** `COMMIT` and `ROLLBACK` take `AND [NO] CHAIN`.

**Test.** `a_chained_block_has_the_modes_of_the_last` in `whatif/tests/it/protocol.rs`, against PostgreSQL.

**Cost.** None.
