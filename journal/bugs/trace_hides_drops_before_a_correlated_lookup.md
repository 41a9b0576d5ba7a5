# `trace()` says that a filter drops nothing, if the column asked about comes from a subquery that looks up a range

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A call's tier is `(SELECT max(lo) FROM tiers WHERE lo <= seconds)`. Of the top tier's 241 calls a filter drops 80. `trace()` said 161 and 0.

**Cause.** A decorrelated subquery has a copy of its outer rows, from after the filters and joins. `trace()` joined it to rows from before them, which found no value. So did a guarded subquery whose gate no surviving row opened.

**Fix.** The binder marks those copies, and `trace()` puts the rows at hand in their place (`beside` in `whynot/src/trace/wanted.rs`).

**Test.** `trace_lookups::counts_are_postgresqls_beside_lookups`.

**Cost.** None.
