# Setting a join's key to a constant singles out a row

State: mended
Class: security

Found by: a second reader of the grants

**How it shows.** A capture joins calls to customers, and allows `UPDATE customers SET *`. A user who may only ask it sends `UPDATE customers SET id = 2`, and gets an answer about
the calls of customer 2 alone. `GRANT` gives no warning of that.

**Cause.** `capture/src/exposure/` looked at the columns that a statement reads, and this one reads none.

**Fix.** To set a key, or to insert a row, counts as picking the rows of each table whose columns the query compares it with. That is followed through unions, aggregates and
arithmetic, and covers ranges too (`exposure/links.rs`). It needs the right to that table, a `BY` on its column, or a line that names the key or the `INSERT`. `GRANT` warns of such a line.

`SET plan_id = 2` is the same statement, and is what such captures are for, so only the owner can tell them apart. These were weighed, and not built: to ask for a `BY` always refuses every
move between plans; whether a key is unique depends on today's rows; and the key of distribution is by default just the first column.

**Test.** `rights::a_joins_key_is_chosen_only_under_a_line_that_names_it`.

**Cost.** Under `ALL`, a reader without the right to `plans` cannot move customers until the owner adds `UPDATE customers SET plan_id`. An owner who writes `SET id` still gives that row away, as with `BY (id)`.
