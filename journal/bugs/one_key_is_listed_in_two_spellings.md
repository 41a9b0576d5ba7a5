# Grouping sets that list one key in two spellings can differ in their subtotals

State: open
Class: wrong

**How it showed.** Under `GROUP BY f, ROLLUP (f + 2.0, f + 2.00)` of a float, PostgreSQL has two keys and we have one, so `f + 2.00` is not NULL where only the second is left out.
With `d AT TIME ZONE 'UTC'` and `timezone('UTC', d)` it is the reverse. So it is in `HAVING` with a key that is an `OR` of one test in two spellings. These were 6 of 8,000 random queries that were aimed at `key_in_another_spelling`.

**Cause.** PostgreSQL tells keys apart as they are parsed, and we do as they are bound. In `HAVING` it also drops repeated operands of an `OR`.

**Fix.** None for these. Comparing keys in the planner's form was built, and mended the rest, but it starts from bound expressions. Comparing them as written has not been tried: it needs a parsed form with names resolved, which we lack.

**Test.** `bugs/open/wrong/one_key_is_listed_in_two_spellings.py`.

**Cost.** None.
