# A daily load with `INFER` still changed a later file's codes and slots

State: mended
Class: wrong
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** Parquet's string `01067` became 1067, `+4917` lost its plus, and a slot became an instant.

**Cause.** [The first fix](inferred_type_changes_a_later_files_values.md) did not test Parquet's strings as texts, and knew only a leading zero.

**Fix.** It does, and knows a plus, a slot and a label.

**Test.** `load_inferred::a_later_value_that_an_inferred_type_would_change_is_refused`.

**Cost.** None.
