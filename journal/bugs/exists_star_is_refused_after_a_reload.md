# A scenario with `EXISTS (SELECT * …)` was refused after a reload

State: mended
Class: refused
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** A table was reloaded with a new column in its middle. `EXISTS (SELECT * FROM it …)` got `42702`, and `SELECT 1` an answer.

**Cause.** [An earlier fix](scenario_star_has_the_old_order_of_columns.md) took every `*` to go by places.

**Fix.** `Step::places_read` leaves out a `*` under `EXISTS`, and one whose columns can only be picked by name. A new column is refused only if its place is taken or its name written.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** It goes by a whole statement, so a `*` over another table in it counts too, as do `NATURAL` and `DISTINCT *`.
