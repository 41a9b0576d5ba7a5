# A node can be resident above `--memory-mib`

State: mended
Class: crash
Found by: measuring the governor

**How it showed.** Beside statements that make long values, [a node had five quarters of its limit](../governor.md). The exception (E30) was written down after that.

**Cause.** Most of the excess is the program's own file, which the kernel can take back at any time: 94 of the 590 MiB that a node of 512 MiB had. Its other memory reached 515 MiB, since a statement was stopped only past the limit, and goes on to its next checkpoint.

**Fix.** A statement is stopped 1/32 of the limit earlier, at most 32 MiB, and the looks come closer as the limit does. That memory then stayed under 490 MiB.
Near the limit the node also gives back the program's pages, at each look and between two pieces of work. The peak fell from 599 to 525 MiB.

This kernel maps those pages 2 MiB at a time, so to unwind a statement and send its error brought 40 MiB back. To give them back sooner gained nothing, and to keep that much free would refuse statements that fit.
But a fault maps nothing beyond its own mapping. So the first release cuts the program's mapping into strips (`scheduler/src/resident.rs`). With strips of 128 KiB, two nodes peaked at 512 and 519 MiB. With 32 KiB, ten peaked at 495 to 509.

A single large allocation still cannot be refused, so E30 stays.

**Test.** `the_programs_pages_are_given_back_and_read_the_same_afterwards` in `scheduler`, and `bugs/timed/resident_memory_passes_the_limit.py`.

**Cost.** A node within about 130 MiB of its limit maps its code again and again, and from then on has about 5,000 more mappings. That was not timed.
