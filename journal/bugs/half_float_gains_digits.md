# A float of 16 bits gained digits

State: mended
Class: wrong
Found by: a second reader

**How it showed.** Parquet's float16 9.99 was loaded into a `numeric` as 9.9921875.

**Cause.** It was widened first, and so got the shortest digits of a float of 32 bits.

**Fix.** It is read as the number with the fewest decimal places that stands for it (`widened` in `lake/src/parquet_file/conventions.rs`). Whole numbers stay exact.

**Test.** `load_parquet::a_half_float_gains_no_digits`.
