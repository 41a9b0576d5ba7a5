# A parameter that is declared `text[]` is compared as one text

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** `DELETE … WHERE name NOT IN ($1)` with an array deleted every row. PostgreSQL refuses it with
`42883`.

**Cause.** The binder made an array an untyped literal wherever it stood, and only `ANY` and `ALL` looked at its type.

**Fix.** `Typing::typed`, through which every untyped operand gets a type, refuses a placeholder that is declared as an
array or has been used as one. `IS NULL` still takes it, and a cast or an assignment to text gives PostgreSQL's
spelling. An array of a type that we lack is refused when it is declared, as one value of that type is.

**Test.** `parameters::an_array_is_not_taken_for_one_value`, against PostgreSQL.

**Cost.** `SELECT $1` and `concat($1)` of an array gave its text as it was sent, and are refused now. Cast it to text.
