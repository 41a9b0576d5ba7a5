# A change of type added casts to a `CHECK` that PostgreSQL's lacks

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** A longer `varchar` changed which rows `v = ANY (ARRAY[c])` admits, and `rate IN (0.1, 0.2)` on a `real` then refused 0.1. It was never released.

**Cause.** Every `varchar` was cast to `text`, also where its place takes any type or compares as `character`. A `real`'s list was cast to `double precision`.

**Fix.** A function that also binds with integers in those places gets no cast, nor does a row. Beside a `character`, a cast is kept only if the bound expression is the same. A list takes the type `real`.

**Test.** `definitions::a_retyped_check_has_just_the_casts_that_postgresqls_has` in `session`.

**Cost.** None.
