# A capture that version 0.2 made with wrong terms gives wrong answers until it is refreshed

State: open
Class: wrong

**How it showed.** 0.2 captured `count(*) FILTER (WHERE flops < $bar)` with `$bar BETWEEN 2e17 AND 3e17`. This version
opened the folder and counted 0 rows, and the right 40 only after `REFRESH CAPTURE`. From reading, the same holds for
`left_join_takes_another_tables_uniqueness`.

**Cause.** That fix and `float_parameter_range_is_clamped_wrongly` change how terms are made. Stored terms are trusted,
whichever version made them.

**Fix.** None yet. Such a capture would have to be recognised when it is read, and rerun or refused.

**Test.** None: it needs a data folder that 0.2 wrote.

**Cost.** None.
