# One #DIV/0! among amounts makes them text under INFER, so 9.90 is the dearest fee

State: mended
Class: wrong
Found by: a tester of the fixes of loads (a model)

**How it showed.** So does 0.6. #VALUE! is now refused. There is only a notice. So it is with `1 249.50` (a plain space; a no-break one is refused) and
`1,23,456.00`.

**Cause.** crates/load/src/files/typing.rs takes any word with a digit for a code, and `is_amount` takes a space and a point for a telephone number.

**Fix.** `#DIV/0!` is a word and no code, and a figure whose separators differ is an amount.

**Test.** `a_stray_among_numbers_or_dates_is_an_error_with_the_option_that_reads_it` in `load_inferred.rs`.

**Cost.** None.
