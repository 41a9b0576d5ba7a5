# `WHY NOT` takes a whole row for an object of nulls where a relaxed join has none

State: mended
Class: wrong
Found by: the builder of JSON (a model), as a lead

**How it showed.** For a condition on `to_jsonb(p)`, the explanation "relax the join" came with a row that its own SQL does not give, and the right one was missed.

**Cause.** A whole row is NULL where an outer join has found none. The binder noted that for written outer joins, and not for an inner one that `WHY NOT` can turn into one.

**Fix.** Such a join is noted too, with the column by which it already tells whether a row has a partner.

**Test.** The end of `golden/json_and_arrays.slt`.

**Cost.** None.
