# The folders `app=1.1` and `app=1.10` become one value

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** `GROUP BY app` put both versions into one group, in an external table and under `INFER`.

**Cause.** Any fraction was taken for a `numeric`.

**Fix.** Folders that spell one fraction in two ways are texts (`Shape::of_folders`). A table that has the column as a
`numeric` gets `55000` when the second arrives.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_two_spellings_of_a_fraction_are_not_made_one_value`, and
`load_inferred::a_slot_is_no_instant_and_two_spellings_of_a_folder_are_two_values`.

**Cost.** None.
