# COPY … INFER still loads an exact total if another of its numbers is a weighted mean or a maximum, and JSON's amounts stay text if one is "0" and another "0.00"

State: mended
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** So in 0.6. The sum of fees is then doubled, and their maximum is 9.90 beside 100.5. Control: the same files without the other number, and
with one spelling.

**Cause.** 49ed94f8. `Summary::adds_up` (crates/load/src/totals.rs) wants every other number to be a sum or a plain mean, and `has_twins` (json/inference.rs)
takes any two spellings for versions.

**Fix.** Beside an exact sum, a line's other numbers may be any that lie among those above it, as every mean and every extreme does. A zero that is spelled in
two ways is no sign of versions. Other twins, such as `"9.9"` and `"9.90"`, cannot be told from `"1.1"` and `"1.10"`: they stay text, now with a notice.

**Test.** `an_exact_sum_beside_a_mean_or_an_extreme_is_a_total`, and a line in the test of JSON's strays, in `load_inferred.rs`.

**Cost.** None.
