# Spark's quotes in CSV, and its intervals in Parquet, are misread in silence

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** `"plan \"Gold\""` loaded as `plan \Gold\`, and an interval of 90 s as 90000000.

**Cause.** Text could follow a closing quote, as in PostgreSQL. A Parquet column's type came from its storage alone,
though the footer has Spark's own.

**Fix.** A field that goes on after a backslash and a closing quote gets `22P04`, with the option that reads it. An
interval gets `0A000`, since no column has that type, and an external table leaves it out.

**Test.** `load_text::quotes_that_backslashes_escape_are_not_misread`, and
`test_integers_that_stand_for_something_else_are_not_taken_for_numbers` in
`crates/whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** PostgreSQL loads such a field, without its quotes, and we do not. Spark's doubled backslash in a field without
a quote still needs `ESCAPE`, since nothing tells it from two.
