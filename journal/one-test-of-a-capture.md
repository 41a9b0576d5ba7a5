# One test of whether a capture stands for its text

## The problem

Two questions had five answers. Whether a capture's views had changed was told by a record of their texts and ids, by a comparison of plans where only columns had been added, and by two comparisons
of written-out texts. Whether an earlier version had bound it rightly was asked only of format 1. Three bugs were open, and each earlier patch had left a further one.

## What was chosen

Bind the text again, and compare the plans without their unread columns and the numbers of the others (`capture/src/meaning.rs`).

| Question | One side | The other |
|---|---|---|
| At an upgrade or a restore | The stored plan, or the one that the last migration bound | The stored text, over the tables as they were captured |
| `stale`, and a schedule | The stored text | The definition, with today's views written out |

Tables and columns are found by their ids and given the names that the capture has for them, so both sides are bound over the same relations and need no mapping. `Origin::views` and the schedule's copy of it are gone.

## What was weighed

- **Keep the record of views as a shortcut.** It is not sound. It has the ids that a view uses, and not which name has which. After two columns swap names, a view in the same words has the same record.
- **Compare today's views with the stored plan itself.** To convert a column, its views are dropped and made again. The plan then has other types, and a schedule that went on in 0.5 would stop. So for views both sides are bound over today's
  columns, which asks just what matters: whether an unattended refresh would give what `REFRESH CAPTURE` would. It also keeps a capture in doubt from being stale, which would stop the schedule that is to mend it.
- **Bind the definition as it is.** An unattended refresh keeps a `*` to its old columns, and pins the new ones too. The capture's own `*` would then take those, and stop the schedule at its second turn. So it is also tried without the columns after the last that the stored query reads.
  *A wrong guess:* that `Binding::is_used` tells which columns the query took. Any `*` in a text makes all of them used.

## A lake's nanoseconds

They are now rounded down, and were rounded to the nearest. No record has a column's unit. To doubt every capture of a lake's timestamps would have doubted the sound ones, which are most.
So the migration reads the footers of the pinned files, once for each snapshot, and doubts a capture only if its plan or a class reads a column that has nanoseconds, or if the lake does not tell.
A pin's lower bounds of timestamps go down by a microsecond whatever the unit, so a rerun skips no file wrongly and still skips the others.

## A hash that had the format in it

The frozen folders of 0.5 showed that raising the format made every capture's first refresh start afresh. A capture keeps a hash of each pinned table's list of files, and the hashed bytes began with the format's number.
Such hashes now come from `format::encode_for_hash`, which stays as it was in format 3.
