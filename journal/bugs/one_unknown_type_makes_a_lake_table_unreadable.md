# A Delta table with a column of a user-defined type cannot be read

State: open
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** A column of Spark's vectors made every statement get `0A000`. Iceberg's `geometry`, `geography` and `unknown` did the like.

**Cause.** The libraries decode the whole schema before a column can be left out.

**Fix.** In part: Iceberg's unknown types are left out. Delta's schema is decoded inside `delta_kernel`.

**Test.** `bugs/open/refused/one_unknown_type_makes_a_lake_table_unreadable.py` is expected to fail.

**Cost.** None.
