# Memory is a bound

**The problem.** A node stopped its largest statement, and counted all that this held as gone. But a stop takes effect at a checkpoint, and DataFusion's merge copies the keys of all its batches without one.
[Meanwhile the others grew, and so did the stopped one](bugs/others_grow_unchecked_while_a_statement_is_stopped.md).

| Option | Why, or why not |
|---|---|
| Do not count what is leaving | Every look would stop one more statement, until none was left. |
| Have the others wait at their checkpoints | This was the first plan. It is not enough. The others may hold half of the limit already when the large one is stopped, and that then goes on to fill most of it. |
| Fail the allocation | Rust aborts on a null, and an allocator may not unwind. |
| Checkpoints in the libraries' loops | They are not ours. One was found for this loop, but the next such loop is not known. |
| **Wait in the allocator** | Chosen (`governor/src/ceiling.rs`). A large block is charged, and then waits before any of its pages is touched. It works in any code. |

Each look sets two ceilings on the allocated bytes. Work that is still wanted waits at the mark at which statements are stopped. Work that has been stopped waits only at 33/32 of the limit,
since it usually needs a block or two to reach its checkpoint. What a vector gains by doubling is not counted there: it will never be touched, and others should not fail for it.

A stopped statement that waits frees nothing. So the largest such is not counted as leaving, and the next largest make room for it. When nobody else is going, the smallest that waits is let through, one at a time.

**A thread that sleeps in the allocator may hold any lock.** Three things limit the harm. A statement that holds under 1/128 of the limit never waits, which covers everyday scenarios and nearly all coordination.
Small blocks, which are what is allocated under the node's own locks, wait only at a checkpoint. And after 3,000 pauses of a millisecond the statement is told to start again or fail. After as many more it goes on in any case.

**The first version still had the node killed,** at 1,369 MiB. A trace of the large statement alone showed it stopped at 900 MiB and peaking at 1,182, so no waiting by others could have been enough.
We guessed one huge allocation. A debugger showed a thousand small copies in one loop of the merge, which asks our pool for room before each. That call is now a checkpoint, for all of DataFusion's operators.
Two faults of the waiting came to light on the way. The second ceiling went by resident bytes alone, and so let any block through that was not yet touched. And a statement that had waited in vain filled its block before it was stopped.

**It costs** two loads for each block of 32 KiB or more. A large statement that meets full caches now waits for the watchdog's next tick, up to 10 ms, where it used to go on to its next checkpoint.

**What stays.** One statement's one step can still pass the limit alone. Only smaller batches mend that.
