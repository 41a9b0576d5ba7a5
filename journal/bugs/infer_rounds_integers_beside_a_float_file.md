# `COPY … INFER` changes the integers of one file if another has that column as a float

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** Three ids of 19 digits became one `double precision`.

**Cause.** `INFER` took SQL's common type. Only external tables also asked whether that loses anything.

**Fix.** `lake::common_type` gives only a type that holds both, for loads and external tables alike: SQL's, or else
`double precision`, or else `numeric`, in which a float is its shortest decimal.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_numbers_beside_a_file_of_floats_keep_their_digits`.

**Cost.** With large integers it is a `numeric`, so a NaN or an infinity in it fails the load. Tables that were loaded before
keep their rounded values.
