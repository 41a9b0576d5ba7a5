# A folder with a float of many digits made its table unreadable

State: mended
Class: refused
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** Beside a stored double, `rate=0.30000000000000004` gave `55000`. It came with [a fix](folders_value_is_rounded_to_older_files_type.md), and was in no release.

**Cause.** The float was compared by a cast, which keeps 15 digits.

**Fix.** It is compared as it is printed.

**Test.** `test_a_float_stays_one_beside_a_folder_that_it_holds` in `clients/lakes/test_names_and_types.py`.

**Cost.** None.
