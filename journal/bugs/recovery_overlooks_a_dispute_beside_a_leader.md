# A node in dispute says to recover again, and the command says that nothing is to be done

State: mended
Class: faults
Found by: not recorded

**How it showed.** After a recovery, a node with later changes returned that could reach only one of the recovered nodes. That one refused
every statement, and advised `whatif cluster recover`. The command said that the voters had a leader, and changed nothing.

**Cause.** Only the nodes that meet the other side stop. The command took a leader among the rest for a catalog that had started by itself.

**Fix.** It refuses, and names the node to stop, or to run the command through. docs/operating.md lists each refusal with its next step.
The nodes that the other side does not reach still go on, as they do while it is off.

**Test.** `a_node_in_dispute_does_not_say_that_all_is_well_because_its_voters_have_a_leader`.

**Cost.** None.
