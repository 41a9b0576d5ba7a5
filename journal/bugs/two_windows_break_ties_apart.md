# A scenario that changed nothing changed the answer of a query with two windows

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Rows that were alike got their two numbers paired up differently on each route.

**Cause.** A window did not break its ties by the results of the windows before it, which by then told the rows apart.

**Fix.** It does.

**Test.** `golden/computed_twice.slt`.

**Cost.** Further sort keys for each window after the first.
