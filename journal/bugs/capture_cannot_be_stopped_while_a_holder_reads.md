# Nothing stops a capture or clone that waits for a restarted holder

State: mended
Class: faults
Found by: the script of [that wait](capture_waits_for_a_restarted_holder.md)

**How it showed.** Under a `statement_timeout` of 15 s, a clone took 390 s.

**Cause.** A commit asks the holders once it has decided what to write, and by then it can no longer be given up.

**Fix.** A commit [can be stopped until its swap](purge_cannot_be_stopped_while_a_holder_reads.md). At first it only asked the holders once more, before it decided, which left several waits out.

**Test.** `waiting::a_capture_can_be_stopped_while_a_holder_reads_the_files_that_it_is_to_pin`.

**Cost.** None.
