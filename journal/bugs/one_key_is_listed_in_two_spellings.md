# Grouping sets that listed one key in two spellings could differ in their subtotals

State: mended
Class: wrong
Found by: random queries

**How it showed.** Under `GROUP BY f, ROLLUP (f + 2.0, f + 2.00)` of a float, PostgreSQL has two keys and we had one, so `f + 2.00` was not NULL where only the second is left out.
With `d AT TIME ZONE 'UTC'` and `timezone('UTC', d)` it was the reverse. These were 5 of 8,000 random queries that were aimed at `key_in_another_spelling`.

**Cause.** PostgreSQL tells keys apart as they are parsed, and we do as they are bound.

**Fix.** Two items that are bound alike but differ in their numbers or `NOT`s are refused with `0A000` and a hint, as are two that differ just in that function (`bind/twin_keys.rs`).

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** Such a query is not answered, even if the difference would not have shown in its rows: 15 of 4,000 such random queries are refused, of which 2 had been wrong. A stored capture of one can no longer be rerun or refreshed.
