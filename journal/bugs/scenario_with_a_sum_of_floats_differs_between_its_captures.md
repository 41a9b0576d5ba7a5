# In one SELECT under one scenario, two captures of the same query and the table itself give different totals

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Each capture, the tables and each point of a sweep have a database of their own, which runs the statement's subqueries again.

**Fix.** The statement's plans are made repeatable, unless the `SELECT` is sure to have one database. See [one value for a statement's source](../one-source.md).

**Test.** `repeated_sources::each_capture_and_point_of_a_scenario_meets_the_same_change` in `session`.

**Cost.** Each term of such a sum is made a decimal, and the last digits may be none that PostgreSQL gives. Statements without a sum of floats pay nothing. Nor does a scenario about one capture.
