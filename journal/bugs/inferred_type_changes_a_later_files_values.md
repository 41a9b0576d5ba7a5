# A daily load with `INFER` rounded a later file's fractions, and dropped its times and offsets

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** The first day's fees were whole numbers. The next day's 9.5 was stored as 10.

**Cause.** `INFER` only made the table. Later files were cast as by an `INSERT`, to types that nobody had chosen.

**Fix.** Under `INFER`, a value that its column would change gets `42804` (`load/src/kept.rs`).

**Test.** `load_inferred::a_later_value_that_an_inferred_type_would_change_is_refused`.

**Cost.** A load that is meant to round must leave `INFER` out. Values of another type than their column's are read twice.
