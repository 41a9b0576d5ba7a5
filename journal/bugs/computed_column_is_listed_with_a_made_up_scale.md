# A view's computed column is listed with a precision and scale that nobody declared

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** `0.5 AS share` was listed as `numeric(1,1)`, so a table that SQLAlchemy made from the listing stored
0.25 as 0.3. A view's `varchar(n)` was listed as `text`.

**Cause.** A view's entry had the binder's types.

**Fix.** A result's `Field` carries what it is declared with, and a view stores that (`Field::as_declared`).

**Test.** `listed_types::a_view_is_listed_and_replaced_as_in_postgresql`.

**Cost.** None.
