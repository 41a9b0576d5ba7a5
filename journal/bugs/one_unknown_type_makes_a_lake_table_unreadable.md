# A Delta table with a column of a user-defined type cannot be read

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** A column of Spark's vectors made every statement get `0A000`. Iceberg's `geometry`, `geography` and `unknown` did the like.

**Cause.** The libraries decode the whole schema before a column can be left out.

**Fix.** Iceberg's unknown types are left out before its library sees them. `delta_kernel` is shown such a column as `binary`, in commits and checkpoints alike (`delta/unknown_types.rs`).

**Test.** `test_a_column_of_a_type_that_the_library_lacks_is_left_out` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
