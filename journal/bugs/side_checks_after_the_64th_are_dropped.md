# A division by zero in the 70th materialised WITH query is not raised, though that of the 10th is

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Checks::add` (crates/algebra/src/side_checks/mod.rs) drops every check after the 64th.

**Fix.** No check is left out: neither for their number, nor for the size of what one needs or of its gates. Past 1,000 checks or a million operators the statement gets `54001`.

**Test.** `what_postgresql_computes_whole_fails_here_too` in `random_forms.rs`.

**Cost.** A query with many materialised parts that can fail takes longer to plan.
