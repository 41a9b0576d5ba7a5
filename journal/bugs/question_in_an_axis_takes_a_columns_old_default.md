# A question in a sweep's axis fills in a column's captured default

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** After `SET DEFAULT 99`, the question inserted 50 in an axis and 99 alone. Version 0.4 was right.

**Cause.** `Scope::check_places` compares places and types, and no defaults.

**Fix.** A question's own statements are bound to the pinned version with today's defaults, lengths and `NOT NULL` (`Scope::as_declared_today`). The capture's statements before it keep those of then.

**Test.** `random_questions::a_questions_own_statements_have_the_columns_of_today`.

**Cost.** None.
