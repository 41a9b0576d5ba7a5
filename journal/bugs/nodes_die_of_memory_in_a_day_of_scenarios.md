# Many analysts' declared scenarios took nodes past their memory, where the kernel killed them

State: mended
Class: crash

**How it showed.** Of 16 nodes with 256 MiB, nine died within a minute of scenarios from 120 analysts. One hostile statement also took
a node of 768 MiB past 4/3 of that, which failed a test one time in three.

**Cause.** The node counted allocated bytes. The allocator keeps freed blocks for seconds, on huge pages, so ten times as much was
resident. Only the watchdog looked, every 10 ms or whenever it next got a processor. Jobs' budgets did not follow `--memory-mib`,
and every scenario that waited for a core held its own copy of the terms that do not stay open.

**Fix.** `scheduler/src/memory.rs` goes by resident memory: it first gives up huge pages, then gives back free blocks, and only then
stops the largest statement. A statement that makes the node grow looks for itself, at its next checkpoint (`governor/src/alarm.rs`).
Jobs' budgets are a share of the limit, and runs wait for room before they read terms.

**Test.** `governing::the_largest_statement_fails_and_the_node_stays_within_its_memory`, and
`work_that_allocates_past_the_mark_sounds_the_alarm_itself` in `governor`.

**Cost.** A node under 1 GiB, or past half of its limit, takes no huge pages. Past three quarters it faults freed pages in again.
