# A client that asks for a time zone when it connects gets the dates of UTC

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** JDBC sends its machine's zone. Half past midnight on 1 February in Paris fell into January, with a notice that drivers do not show.

**Cause.** The zone was fixed. `SET` refused another, and the start-up dropped JDBC's, so that it could connect at all.

**Fix.** [The session's zone is honoured](../a-sessions-zone.md), and a capture keeps the one in which it was made.

**Test.** `session_zones::`, `protocol::a_time_zone_at_the_start_is_honoured_or_refused`.

**Cost.** None in UTC. In another zone a conversion is computed a row at a time, and rules out no file.
