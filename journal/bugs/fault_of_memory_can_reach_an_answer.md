# A fault of memory can reach an answer

State: open
Class: wrong
Found by: a review of how damage is found

**How it showed.** It has not been seen. The exception (E7) was written down when [damage on disks](../damage.md) was found to reach answers.

**Cause.** Terms are checked when they are read into memory, and not again.

**Fix.** None was tried. To check them at each use would not cover what is computed from them.

**Way round.** Use ECC memory.

**Test.** None. It would have to flip a bit of a term inside a running node.

**Cost.** None.
