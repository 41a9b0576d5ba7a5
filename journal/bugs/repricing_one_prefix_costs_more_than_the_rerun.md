# Calls are rated by their longest prefix

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** Repricing one prefix, which five calls have, takes a circuit three to five times as long as the whole query takes. With 400,000 calls the
scenario takes 2 to 3.7 s and the query 0.7 s. EXPLAIN ANALYZE says "5 recomputed". With 100,000 calls it takes 2 ms.

**Cause.** a join to prefixes is a series of lengths and a join on `left(number, length)`. A series fans out, so the circuit keeps no first match and no link,
and past COPIED_TERMS_MAX rows of it `Wirer::inner_join` (crates/circuit/src/joins.rs) keeps no pairs either. `Pass::matching` (partners.rs) then makes every
prefix of every call again to find the five. Since LIKE can fail, a side check does all that a second time.

**Fix.** None yet.

**Test.** `bugs/long/slow/repricing_one_prefix_costs_more_than_the_rerun.py`, which is expected to fail.
