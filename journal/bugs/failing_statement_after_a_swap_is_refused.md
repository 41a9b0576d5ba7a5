# After two names were swapped, a declared statement that failed was called undeclared

State: mended
Class: refused
Found by: the fuzzer

**How it showed.** Two tables or two columns had swapped names since the capture was made. Under `undeclared = 'refuse'`,
a declared `UPDATE` that overflowed got `WI001` in place of `22003`. `whatif-bench fuzz --wide` found it.

**Cause.** After an error, the statements are outlined once more to see whether they would be refused anyway. That read
their names as those that were captured (`capture/src/ask/fault.rs`).

**Fix.** The outline follows renames, as the scenario itself does.

**Test.** `crates/whatif/tests/golden/failing_statement_after_a_swap.slt`.

**Cost.** None.
