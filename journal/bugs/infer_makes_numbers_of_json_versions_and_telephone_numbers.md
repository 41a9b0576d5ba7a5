# INFER now makes numbers of JSON's strings "1.1" and "1.10", which then are one group, and drops the plus of "+49.301234" in CSV too. 0.6 keeps them as text

State: mended
Class: wrong
Found by: a tester of the fixes of loads (a model)

**How it showed.** The versions "1.1", "1.9" and "1.10" are two distinct values, as are the diagnoses "250", "250.0" and "250.00" one. There is no notice.

**Cause.** 50f79562. crates/load/src/json/inference.rs types strings as a CSV's fields; files/typing.rs, `as_read`, strips a plus before a fraction.

**Fix.** Strings that spell one number in two ways stay text, as folders do, and no plus is dropped.

**Test.** `so_it_is_in_json` and `a_notice_names_the_value_that_made_numbers_or_dates_text` in `load_inferred.rs`.

**Cost.** Only a key's first 1,000 different numbers are compared.
