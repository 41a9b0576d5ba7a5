# `trace()` of a chain of joins takes exponential time

State: open
Class: slow
Found by: a tester (a model) of the later fixes to questions and joins

**How it showed.** With a filter in each `ON`, eight joins over twelve rows take 7 s. Version 0.4 grows so too, and takes 1.6 s.

**Cause.** As read, `Wanted::among` copies the rows so far at each join, and `before_dropping` (`whynot/src/trace/partners.rs`) adds copies.

**Fix.** None was built. `among` could take its keys from the join's right side alone, and so not copy the left. But it would then compute on keys that the question never reaches, which can fail, and is slow for a large table.

**Test.** `bugs/long/slow/trace_of_a_chain_of_joins_takes_exponential_time.py`.

**Cost.** None.
