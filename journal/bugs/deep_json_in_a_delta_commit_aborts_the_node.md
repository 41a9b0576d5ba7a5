# A Delta commit of 600 kB, with lists nested 300,000 deep where a number belongs, aborts the node that reads it

State: mended
Class: crash
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: 20 deep gets an error.

**Cause.** `read_json_files` (crates/lake/src/formats/delta/engine.rs) hands commits to arrow-json. That parses without recursion, but `Tape::serialize`
recurses to quote a value of the wrong type in its error.

**Fix.** The store that hands the log to the kernel counts the brackets of each JSON file as it passes, and fails past 256 levels.

**Test.** `a_commit_that_is_nested_deep_is_an_error` in `lake`.

**Cost.** One more pass over each commit's bytes.
