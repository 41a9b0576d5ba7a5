# After ALTER TABLE, a CHECK admits rows that PostgreSQL's refuses: one of the whole row misses a new column, and a retyped one loses its casts

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** A `CHECK` of a whole row was frozen into the columns of its day. For a new type the text was bound again, where PostgreSQL keeps the implicit casts.

**Fix.** Before a column gets another type, the implicit casts around it are written into the text, as PostgreSQL does when it prints and parses the constraint again. Quoted literals get their types, numbers the type that their operator or function converts them to, and a `varchar` its cast to `text`. The binder confirms each cast. The stored expression would not do in place of the text, since it has lost which function was written, and `LIKE` and `pg_constraint` need a text. A `CHECK` of a whole row is refused when it is made.

**Test.** `definitions::a_check_keeps_its_literals_types_when_its_column_gets_another` and the seeded `random_checks_keep_their_casts_through_changes_of_type` in `session`, both against PostgreSQL.

**Cost.** The constraint is listed with those casts from then on.
