# array_agg beside a series gets 22P02 for a subquery's cast that a CASE guards

State: mended
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 and PostgreSQL answer.

**Cause.** `order_of_runs` made every column that is read above a key of its window, which computed it for all rows.

**Fix.** A subquery's column that can fail counts in a row's identity as NULL where it fails, and is itself computed after the window (`past_numbers_of_runs`). So a guard or a join that comes later spares it as before. A column that an equality reads stays, since a comma join's key has to pass the window.

**Test.** The last section of `dialect/runs.sql`.

**Cost.** Such a column is computed three times where the order of runs shows.
