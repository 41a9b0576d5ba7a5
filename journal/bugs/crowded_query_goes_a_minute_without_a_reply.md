# Under overload a query can go for many minutes without a reply

State: open
Class: faults
Found by: not recorded

**How it showed.** Of forty queries that each need all the memory for 5 s, the last were answered after minutes. No statement is to go 60 s without a reply.

**Cause.** [A query that fits alone is delayed by others, and not refused](crowded_scenarios_are_still_refused.md), however long the line is.

**Fix.** In part, since none can keep both promises. Those forty need 200 s, one after another, so at most twelve have their answers within a minute. Each of the others
is either refused or late.

A query that is sent when the line's first has waited 15 s gets `53000` at once, so lasting overload makes the line no longer. One that has stood for 50 s in a line that has had
more than sixteen gets it then. `queue_timeout = 0` turns both off.

What is left is a burst of at most sixteen. To refuse those was tried: six of twelve sweeps that each fit alone then failed, and it was undone. A client that wants a bound there can set
`statement_timeout`, and an administrator can set it for a user.

**Test.** `a_query_without_a_timeout_has_a_reply_within_a_minute` in `dataflow/src/crowding.rs`, and beside it `a_query_among_a_few_has_a_reply_within_a_minute`, which is expected to fail.

**Cost.** Of a large burst, queries are refused that would have been answered after minutes.
