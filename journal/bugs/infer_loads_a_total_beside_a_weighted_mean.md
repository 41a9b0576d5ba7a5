# COPY … INFER still loads an exact total if another of its numbers is a weighted mean or a maximum, and JSON's amounts stay text if one is "0" and another "0.00"

State: open
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** So in 0.6. The sum of fees is then doubled, and their maximum is 9.90 beside 100.5. Control: the same files without the other number, and
with one spelling.

**Cause.** 49ed94f8. `Summary::adds_up` (crates/load/src/totals.rs) wants every other number to be a sum or a plain mean, and `has_twins` (json/inference.rs)
takes any two spellings for versions.

**Fix.** None yet.

**Test.** `bugs/open/wrong/infer_loads_a_total_beside_a_weighted_mean.py`, which is expected to fail.
