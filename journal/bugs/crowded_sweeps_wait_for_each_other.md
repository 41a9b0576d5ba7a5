# Sweeps that crowded each other out waited in a circle

State: mended
Class: crash
Found by: a second reader

**How it showed.** Twelve sweeps with large results ran at once on three nodes of 1 GiB. About one ended every 20 s, and the nodes were idle in between.

**Cause.** A point that is crowded out lets go of its own memory, but its sweep keeps the rows of other points. It waited for its turn, and the one
whose turn it was waited for the room of those rows. Only an attempt out of turn, every 20 s, broke that.

**Fix.** A query whose statement keeps rows on its node tries again without waiting for its turn.

**Test.** `crowding::tests::a_query_whose_statement_keeps_rows_does_not_wait_for_one_that_needs_their_room`.

**Cost.** Such queries make more attempts that fail. On a machine that was overloaded too, six of the twelve sweeps then ended within a
minute. The others [wait longer](crowded_query_goes_a_minute_without_a_reply.md).
