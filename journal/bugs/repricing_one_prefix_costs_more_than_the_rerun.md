# Calls are rated by their longest prefix

State: mended
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** Repricing one prefix, which five calls have, takes a circuit three to five times as long as the whole query takes. With 400,000 calls the
scenario takes 2 to 3.7 s and the query 0.7 s. EXPLAIN ANALYZE says "5 recomputed". With 100,000 calls it takes 2 ms.

**Cause.** a join to prefixes is a series of lengths and a join on `left(number, length)`. A series fans out, so the circuit keeps no first match and no link,
and past COPIED_TERMS_MAX rows of it `Wirer::inner_join` (crates/circuit/src/joins.rs) keeps no pairs either. `Pass::matching` (partners.rs) then makes every
prefix of every call again to find the five. Since LIKE can fail, a side check does all that a second time.

**Fix.** The circuit keeps the pairs of a call and a prefix, and none of the series' rows. A new or deleted prefix is searched for only among the calls that bring its key's hash (`circuit/src/by_key.rs`). [The decision](../no-dearer-than-a-rerun.md) has the figures.

**Test.** `a_changed_prefix_does_not_make_all_prefixes_again` and `check_series` in the circuits' tests.

**Cost.** About 30 bytes for each pair, and 5 for each row of the series. Without a circuit the scan still takes three times the rerun, since its side check joins everything again.
