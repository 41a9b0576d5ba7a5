# A grantee may set an id that is compared with its minimum without `=`

State: mended
Class: security
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** She read a chosen customer's fee through `IS NOT DISTINCT FROM`, `nullif(id, m)`, `generate_series(id, m)` or `coalesce(id, m) <= m`.

**Cause.** `links.rs` took the first for a subquery's pairing of its own rows, the next two for no comparison, and the last for values of one row.

**Fix.** Each is a comparison with another row.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
