# A Parquet float lost its cents

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** 10999.99 was stored in `numeric(12,2)` as 11000.00.

**Cause.** The loader used SQL's cast, which keeps 6 digits of a float and 15 of a double.

**Fix.** Both are read as their shortest decimal (`exact/src/vector/foreign.rs`).

**Test.** `load_parquet::a_float_keeps_its_cents`.
