# A capture was committed though the table files that it needs had only two copies

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** One node was lost, a capture was made, and two more losses destroyed it.

**Cause.** A commit trusted repair to look after whatever a named manifest lists.

**Fix.** A commit secures every new manifest and all that it lists, whether staged, carried over, borrowed or pinned.

**Test.** `what_a_commit_pins_has_its_copies` in `cluster/src/simulation/keeping.rs`.

**Cost.** Every commit asks twice for all the files that its new manifests list. After the loss of a node, a write to a table waits until that table has its three copies again, and one to a table with a file that is lost for good is refused.
