# Two idle connections kept every statement over 8 KiB off their node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** After two long `Parse` messages without a `Sync`, an `IN` list of 11 KB waited 30 s and failed. Unread rows, a
silent `COPY` and half a message did the same.

**Cause.** The room for a syntax tree, and for a message, was held while the client was waited for.

**Fix.** It is given back before such a wait. Where it cannot be, as in the midst of a script or of a message, the holder fails
with `53000` if another waits for room.

**Test.** `waiting::idle_clients_keep_out_no_long_statement`.

**Cost.** A long statement is parsed again if its `Bind` or `Execute` has not arrived with its `Parse`.
