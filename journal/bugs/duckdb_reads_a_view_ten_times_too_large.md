# After a capture's factor goes from 0.9 to 0.95, DuckDB reads a view of it ten times too large

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** The view was still listed with three places, and sent four. DuckDB believes the listing, and showed
950.000 for 95.0000.

**Cause.** The digits that the binder works out were listed as if they were declared. And a view's entry keeps its types
from its creation, while a capture can be replaced under it.

**Fix.** Views and captures are listed with declared limits only. A view that reads a capture or a question, itself or
through other views, is bound whenever columns are listed, and so is one of an earlier format
(`session/src/listed_types.rs`). Listing only declared limits would not have been enough, since a cast's scale or a
whole type can change too. Rewriting the views in the capture's commit would have missed questions, and views that are
stale already.

**Test.** `listed_types::the_views_of_a_capture_are_listed_with_its_types_of_today`.

**Cost.** A query on `pg_attribute` or `information_schema.columns` binds each such view that its user may see, and
passes once over each capture's record. DuckDB reads a computed `numeric` as a `DOUBLE`, as it does from PostgreSQL,
unless the query casts it.
