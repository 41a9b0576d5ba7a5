# Parameters are not columns

## The problem

A function's body is bound in the place of its call. Its parameters used to be the columns of an outer query that was named after the function. That took no new code, and was wrong wherever SQL treats a column specially:

- any column goes before a whole row, so [a parameter hid one](bugs/parameter_hides_a_whole_row.md);
- an inner column goes before an outer one, so [a subquery hid `$1`](bugs/subquerys_column_hides_a_numbered_parameter.md);
- an aggregate of outer columns belongs to the outer query, so [`sum(k)` was refused](bugs/aggregate_of_a_parameter_is_taken_for_an_outer_one.md).

## The choice

Parameters lie beside the levels of a scope (`language/src/bind/parameters.rs`), and are asked last, as PostgreSQL's hook is. `$1` is asked first. Stored bodies have it as the name `"$1"`, so that no statement takes it for its own placeholder.
A new spelling would have told it from a column of that name, but old texts would have needed the old rule too.

A body that compares `id = customer` beside a table `customer` is an error in PostgreSQL, and worked here. We could have kept the parameter wherever we have no use for a row. But `customer::text` and `customer IS NULL` are valid there,
and mean the row, so that would have kept wrong answers. It is refused, with a hint, when the function is made. A function of 0.6 [keeps the parameter](bugs/upgrade_breaks_a_function_whose_parameter_has_its_tables_name.md).

## Calls as grouping keys

PostgreSQL matches keys twice: as they are written, when a call differs from its body, and as they are planned, when it has been inlined. So `same(id)` is its own key beside `id`, and yet `id + 1` may read from it.

The plan was to inline only after the keys are matched. That needs a kind of expression for a call, which every operator would have to know. Placeholders have just the same two lives, and already had marks that count as written and not as planned
(`bind/spelling.rs`). A call now gets those, by its name, its arguments and their notation. Our first try let the marks of `same(same(id))` add up to those of another call, which the property found. A parameter is marked only if an earlier one has the same value, so that sound captures keep their plans.

Without grouping sets nothing is marked. `SELECT id + 1 … GROUP BY next(id)` is therefore answered, where PostgreSQL gives `42803`. The rows are right, and 0.6 gave them too.
