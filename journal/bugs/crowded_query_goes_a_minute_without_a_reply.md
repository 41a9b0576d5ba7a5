# Under overload a query can go for many minutes without a reply

State: open
Class: faults
Found by: not recorded

**How it showed.** Of forty queries that each need all the memory for 5 s, the last were answered after minutes. No statement is to go 60 s without a reply.

**Cause.** [A query that fits alone is delayed by others, and not refused](crowded_scenarios_are_still_refused.md), however long the line is.

**Fix.** None can keep both promises. Those forty need 200 s, one after another, so at most twelve have their answers within a minute. Each of the others
is either refused or late.

Only such a burst is left. A query that is sent when the line's first has waited 15 s gets `53000` at once, so lasting overload makes the line no longer.

Refusing was tried: a query without a `statement_timeout` made its last attempt after 50 s, and then got `53200`. Six of twelve sweeps that each fit alone
were refused so, and it was undone. Refusal is the worse, since a client that wants a bound can set `statement_timeout`, and an administrator can set it for a user.

**Test.** `crowding::tests::a_query_without_a_timeout_has_a_reply_within_a_minute`, which is expected to fail.

**Cost.** None.
