# A Delta partition value with an exponent and too many places is rounded

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files, in the code

**How it showed.** A malformed `1239E-3` was read as 1.24.

**Cause.** A value of a widened column was told by the digits after its point.

**Fix.** The value must equal the number that the log has, or else the table is refused.

**Test.** `test_a_partition_value_is_not_rounded` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
