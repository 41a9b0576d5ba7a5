# Under overload a query could go for many minutes without a reply

State: mended
Class: faults

**How it showed.** Of forty queries that each need all the memory for 5 s, the last were answered after minutes. No statement is to go 60 s without a reply.

**Cause.** Since [crowded scenarios are delayed](crowded_scenarios_are_still_refused.md), only attempts were counted, and not time.

**Fix.** A line that is longer than a minute cannot both serve all and answer all in time, so the client chooses. With a `statement_timeout` a query
waits until then. Without one it makes its last attempt 50 s after its first has failed, and gets `53200` with a hint that names the setting.
An attempt that finds room is never cut short.

**Test.** `crowding::tests::a_query_without_a_timeout_has_a_reply_within_a_minute`.

**Cost.** Under a load whose line is longer than 50 s, queries without a `statement_timeout` are refused, though they would fit alone.
