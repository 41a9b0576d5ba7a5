# A node can be resident above `--memory-mib`

State: open
Class: crash
Found by: measuring the governor

**How it showed.** Beside statements that make long values, [a node had five quarters of its limit](../governor.md). The exception (E30) was written down after that.

**Cause.** Most of the excess is the program's own file, which the kernel can take back at any time: 94 of the 590 MiB that a node of 512 MiB had. Its other memory reached 515 MiB, since a statement was stopped only past the limit, and goes on to its next checkpoint.

**Fix.** In part. A statement is stopped 1/32 of the limit earlier, at most 32 MiB, and the looks come closer as the limit does. That memory then stayed under 490 MiB.
Near the limit the node also gives back the program's pages, at each look and between two pieces of work. The peak fell from 599 to 525 MiB.

What is left is those pages. This kernel maps them 2 MiB at a time, so to unwind a statement and send its error brings 40 MiB back. To give them back sooner gained nothing.
To keep that much free would refuse statements that fit. A single large allocation cannot be refused either.

**Test.** `the_programs_pages_are_given_back_and_read_the_same_afterwards` in `scheduler`, and for what is left `bugs/open/crash/resident_memory_passes_the_limit.py`.

**Cost.** A node within about 130 MiB of its limit maps its code again and again. That was not timed.
