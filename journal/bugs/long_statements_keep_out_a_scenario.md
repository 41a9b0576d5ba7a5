# Two long statements kept every statement over 8 KiB off a node

State: mended
Class: faults
Found by: a second reader

**How it showed.** Beside two slow queries of 1.5 MiB, a scenario that listed 2,000 calls waited 30 s and got `53000`.

**Cause.** A statement keeps its room for parsed text until it ends, and could take the last of it.

**Fix.** Each must leave as much as it takes, up to 256 KiB, of the whole and of its user's three quarters. A shorter one passes those that wait.

**Test.** `quota::tests::long_statements_keep_out_no_shorter_one_and_no_other_user`.

**Cost.** Two statements of 1.5 MiB no longer run on one node at once.
