# A query was refused in its own turn, because others took the room out of theirs

State: mended
Class: refused
Found by: a test that failed

**How it showed.** `crowding::tests::a_query_waits_for_as_long_as_those_before_it_take` failed now and then: one of its
forty queries got `53200`. It came with the fix of `crowded_scenarios_are_still_refused`.

**Cause.** Those that wait try out of turn every 20 s. If they found the room free during the pauses of the one whose
turn it was, that one used up its 24 attempts, though the line was moving. Random pauses decided it.

**Fix.** The attempts count anew whenever another query in line is served, up to 1,000 in all. A pause is at least half
its nominal length, so the attempts take at least 19 s whatever is drawn.

**Test.** That test, with the same queries and assertion.

**Cost.** A query that can never find room is refused later while others in line do.
