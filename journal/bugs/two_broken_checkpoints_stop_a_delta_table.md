# Two broken checkpoints stop a Delta table

State: mended
Class: refused
Found by: a tester (a model) that read the code

**How it showed.** Every read failed, though the log had all that was needed. So it did with one broken checkpoint after a whole one of several parts.

**Cause.** [The earlier fix](half_written_checkpoint_stops_a_delta_table.md) passed over one checkpoint, and went back only to one of a single file.

**Fix.** Up to eight are passed over. A replay counts only if it starts from a checkpoint or from the first commit, so one that lacks a part hides no rows.

**Test.** `test_broken_checkpoints_are_passed_over_down_to_a_whole_one` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** A log that cannot be read for another reason is tried up to nine times.
