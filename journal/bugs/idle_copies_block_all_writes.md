# Eight silent `COPY FROM STDIN` stopped every write on their node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** A one-row `UPDATE` waited for as long as the eight clients stayed at their prompts.

**Cause.** Each load kept one of eight permits while it waited for its client.

**Fix.** As for `open_cursors_stop_every_query`.

**Test.** `waiting::silent_loads_keep_out_no_write`.

**Cost.** More than eight loads from slow clients can run at once. They share the same buffers.
