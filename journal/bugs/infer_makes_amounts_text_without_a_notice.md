# One `n/a` made `INFER` store amounts as text, and nothing said so

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** 9.90 was the dearest fee, before 1249.50.

**Cause.** The type fell back to text, and nobody was told which value had made it.

**Fix.** A notice names the value, and the option that reads it (`load/src/files/typing.rs`) ([why](../a-first-line-without-a-table.md)). Spaces around a number no longer make it text. That was too little, since drivers show no notice: see [infer_makes_amounts_text](infer_makes_amounts_text.md).

**Test.** `a_notice_names_the_value_that_made_numbers_or_dates_text` in `load_inferred.rs`.

**Cost.** Postcodes and telephone numbers get that notice too.
