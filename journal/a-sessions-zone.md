# A session's time zone

## The problem

JDBC sends its machine's zone unasked. We dropped it, so [a client in Paris got the days of UTC](bugs/clients_time_zone_is_dropped.md). Plans are stored, compared, cached and sent to other nodes,
so the zone cannot be a setting that they look up when they run. And captures of 0.5 must bind to the plans that they have.

## Where the zone goes

These were weighed by reading, and only the last was built.

| Way | Against it |
|---|---|
| A setting that travels with each stage | Every cache of levels and totals needs it in its key, and one plan may have two zones: a capture's and its asker's. |
| Spell each conversion with `AT TIME ZONE` | It cannot say what PostgreSQL does. Months and days are each added on the calendar and the rest as time, `date_trunc('hour', …)` keeps the offset of an hour that comes twice, and a text needs its offset. Each would repeat its operand. |
| One wrapper, `Local(settings, function)` | Optimisers and kernels do not know it, so it is computed a row at a time and rules out no file. |

That optimisers do not know it is also what makes it safe. They take a plain cast or `date_trunc` to keep order, and a day to be a multiple of 24 hours, and neither holds when clocks go back.
Comparisons with a constant, which are most uses, are folded to instants and stay as quick as they were. In UTC no wrapper is made.

Only two things are no call: a series' step and a `RANGE` frame's distance. Each has a field.

## Stored literals

PostgreSQL reads a view's literals when it is made, and converts in its reader's zone. We keep a view as text. Had the reader's zone been applied to all of it,
`WHERE started >= '2026-02-01'` in a view of 0.5 would have moved by an hour for every JDBC client.

To write the offset into the stored text needs the literals' types, which a named scenario does not have until it meets a capture, and needs a migration. A mark on the view's subquery changes the shape of the query,
which `WHY NOT` prints. So the literal itself gets a tag, as a dollar-quoted string, and only if the reader would take it for another instant. That is one more rewriting of text, and goes when views are kept as plans.

## Relaxed SQL

To print each conversion with its zone would take types on the syntax tree. So `relaxed_sql` begins with `SET LOCAL TIME ZONE`, where the query binds to another plan in the asker's zone.

## The check

`session_zones::random_statements_in_any_zone_are_answered_as_postgresql_does` draws queries, views, captures and changes in eleven zones, with rows on the days when their clocks changed.

Seed 176 differed, and the fault was PostgreSQL's. Its merge join of a `timestamp` with a `timestamptz` takes both to have one order, but on the day when Paris skips an hour, 02:30 is a later instant than 03:15.
It lost the pairs at 03:15. The test turns that join off.
