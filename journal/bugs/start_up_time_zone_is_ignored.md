# A time zone in the start-up packet is ignored

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The client got only a notice.

**Cause.** An exception for JDBC, which sends its zone unasked, held for every client.

**Fix.** It holds only for a packet like those of JDBC, and docs/sql.md says so.

**Test.** `a_time_zone_at_the_start_is_refused_unless_jdbc_sends_it_unasked` in `whatif/tests/it/protocol.rs`.

**Cost.** Other clients that ask for a zone get `0A000`.
