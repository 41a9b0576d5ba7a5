# A Delta commit of 600 kB, with lists nested 300,000 deep where a number belongs, aborts the node that reads it

State: open
Class: crash
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: 20 deep gets an error.

**Cause.** `read_json_files` (crates/lake/src/formats/delta/engine.rs) hands commits to arrow-json. That parses without recursion, but `Tape::serialize`
recurses to quote a value of the wrong type in its error.

**Fix.** None yet.

**Test.** `bugs/long/crash/deep_json_in_a_delta_commit_aborts_the_node.py`, which is expected to fail.
