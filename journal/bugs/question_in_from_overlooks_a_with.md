# A question in `FROM` read what is stored in the place of a query of the `WITH` around it

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `WITH takings AS (…) SELECT * FROM (COMPARE SELECT * FROM takings) q` compared the capture `takings`, where a subquery would read the `WITH`.

**Cause.** A question is run by itself, before the statement around it is bound.

**Fix.** It is refused with `0A000`, and the hint says to move the `WITH` into the question, or to write the schema (`Statement::check_questions`).

**Test.** `crates/whatif/tests/golden/names_in_a_question.slt`.

**Cost.** Whoever meant what is stored has to write its schema.
