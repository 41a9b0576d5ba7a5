# `INFER` turned a text such as `2026-01-31 East` into an instant

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** `East` was taken for Easter Island's time. No release had this.

**Cause.** It took whatever could be parsed, which now has [abbreviations](timestamp_with_a_zones_abbreviation_is_called_invalid.md).

**Fix.** A value with such a word stays a text, in files and in folders' names.

**Test.** `test_a_date_and_a_word_are_no_instant` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
