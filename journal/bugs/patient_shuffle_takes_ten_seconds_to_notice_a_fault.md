# After several failed attempts, or among over 48 nodes, a shuffle can take ten seconds to notice a fault

State: open
Class: faults
Found by: a second reader (a model) of the exceptions

**How it showed.** By reading. It is what remains of [a mended bug](shuffle_takes_ten_seconds_to_notice_a_fault.md), and the list of promises admits it (E25). Among over 48 nodes it takes a cut link.

**Cause.** Those attempts wait for the ordinary timeouts.

**Fix.** None was built. If every attempt were impatient, a busy cluster would finish none. To watch every link of a large cluster would take hundreds of pings a second from each node.

**Test.** None. It takes five faults within one scenario, or more nodes than one machine can run without [starving them](sixty_starved_nodes_fail_the_check.md).

**Cost.** None.
