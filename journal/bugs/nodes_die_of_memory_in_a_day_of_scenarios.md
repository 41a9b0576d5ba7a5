# Many analysts' declared scenarios took nodes past their memory, where the kernel killed them

State: mended
Class: crash
Found by: the readers of version 0.2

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
Processor time against 0.2, as medians of three alternating rounds on one core of a busy machine, with 2 million calls. Other fixes
lie between the two programs, and runs of one program differ by up to a half.

| `--memory-mib` | The plain query | A large `GROUP BY` | A capture | A scenario that scans | An everyday scenario |
|---|---|---|---|---|---|
| 768 | 73 → 85 ms | 345 → 393 ms | 378 → 486 ms | 10.2 → 8.9 ms | 0.39 → 0.64 ms |
| 3,072 | 64 → 83 ms | 336 → 286 ms | 301 → 310 ms | 7.7 → 8.2 ms | 0.47 → 0.53 ms |

No node dies in that day any more, but 12 scenarios of 711 were still refused with `53200`. Nine of them had a window of 400,000 rows
that hardly fits such a node alone.
