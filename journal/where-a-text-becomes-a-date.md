# Where a text becomes a date

## The problem

Stored SQL has the month first, so under `DateStyle DMY` a statement beside it is refused if its own text has a date whose order matters ([misreads.md](misreads.md#the-day-first)).
Views are written out before the binder runs, so the statement's tokens were searched for such dates. Each of three fixes to that search left or made
[another wrong answer](bugs/day_first_cast_that_ends_in_an_interval_has_the_month_first.md) or a needless refusal.

## What was weighed

The last two were built.

| Option | Why not, or why |
|---|---|
| Search the syntax tree | It has no types either: `'1.2.3'` and `at::date` would still be suspects. |
| Let the binder refuse in stored SQL too | A session with the day first could not read a view that has `written::date`. |
| Always mark the views in the text that is written out | The marks would have to stay out of what a capture stores. |
| Let the binder refuse everywhere. If it does, bind again with each view as a bare list of columns | A view also brings captures, parameters and conditions. Without those, [a wrong date](bugs/day_first_scenario_through_a_view_has_the_month_first.md) passed, and [sound statements](bugs/day_first_scenario_does_not_see_a_views_capture.md) failed. |
| **The same, but bind again with a mark on each view** | Chosen (`session/src/date_style.rs`). The binder excuses what is marked, and tells which calls and questions it met elsewhere. Those are checked in turn. |

Most statements run under a binder that refuses, so a place that nobody has thought of gives an error and no wrong date.
Only one whose stored SQL has such a place runs with the month first, and only after its own words have passed.

Three parts have no statement's binder. A default and a sweep's values are computed as they are parsed, so they are parsed once more. A sweep's string has no type yet, and counts as a date if it can be one. A query on `pg_catalog` checks each value as it casts it.
A named scenario is bound anew for each capture, so its tree is checked for what any types could make a date.

## At the value

All of the above decided by the statement's text, and still [read a view's rows with the month first](bugs/view_reads_the_month_first_under_dmy.md). A text cannot tell what a column or a parameter will hold.
So the cast now decides, for each value: under `DMY` it refuses one that the two orders read differently, whoever wrote the cast. That took out the second and third binding of each statement,
the marks on views, the guesses about a sweep's texts, and the search for parameters that a capture casts. A stored literal keeps its meaning [as it does in another time zone](a-sessions-zone.md#stored-literals).

A capture that was made with the month first has plain casts in its stored plans. Three ways were weighed, and the last was built.

| Way | Against it |
|---|---|
| Rewrite each plan as it is run | A parameter's cast has been folded by then. |
| Rewrite the residual for the asker | Cached levels and totals are shared between sessions. |
| Count the scenario as not declared, and rewrite the rerun | It costs a rerun. So it is done only if the scenario brings a text, and its level's residual has such a cast. |

`REFRESH CAPTURE` under `DMY` runs the rewritten query once for its errors, so that the stored plan stays as it was.
