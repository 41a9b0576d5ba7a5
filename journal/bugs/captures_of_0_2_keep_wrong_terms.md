# A capture that version 0.2 made with wrong terms gave wrong answers until it was refreshed

State: mended
Class: wrong
Found by: not recorded

**How it showed.** 0.2 captured `count(*) FILTER (WHERE flops < $bar)` with `$bar BETWEEN 2e17 AND 3e17`. This version
opened the folder and counted 0 rows, and the right 40 only after `REFRESH CAPTURE`. From reading, the same holds for
`left_join_takes_another_tables_uniqueness`.

**Cause.** That fix and `float_parameter_range_is_clamped_wrongly` change how terms are made. Stored terms are trusted,
whichever version made them.

**Fix.** Each node reviews a capture when it first reads it (`capture/src/review.rs`). It binds the definition again, and
if that gives another plan than the stored one, the terms are not used and the new plan is rerun. That covers every fix to
the binder, past or future: a 0.2 capture of `substr(x, '2')` was wrong too. The mistakes of 0.2 after binding are known by
their marks (`provenance/src/flaws.rs`): a float clamped to its range's own end, a `DELETE` on one of several left-joined
tables, a float printed, a timestamp read from text, and a level that may lack its total over no groups. What is in doubt
counts as not declared, so it is rerun with a notice, or gets `WI001` with the hint to refresh.

**Test.** `captures_that_0_2_made_wrongly_are_rerun_or_refused` in `crates/whatif/tests/it/formats.rs`, on a folder that
0.2 wrote. It has no case of the missing total, which no attempt got 0.2 to store.

**Cost.** One more binding for each capture on each node. A capture in doubt is as slow as its query until it is refreshed,
and is refused if its tables are gone, under `undeclared = 'refuse'`, if its columns would now have other types, and by `SHOW POLYNOMIAL`.
The doubt may be needless: the new plan may give the same rows, and most floats were printed rightly. Of 33 common shapes of
query that 0.2 captured, one was in doubt, with `lag` and `lead` over two windows. A float that is cast to text has to stay in doubt,
since only its value tells whether 0.2 printed it rightly. Other casts to text are trusted, and so is TPC-H Q15 as `whatif-bench tpch` captures it. For an `IN` behind a guard see `unguarded_capture_of_0_2_is_refused`. Rows that 0.2 read wrongly
(`footer_cache_confuses_files`, `resumed_read_doubles_rows`) leave no mark, and a text that no longer binds keeps its stored plan.
