# A user reads a view on which she has no privilege, by naming it in a scenario of her own

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `TABLE margins` and the typed scenario get 42501. The same statement as a named scenario gives the view's value.

**Cause.** `Transaction::write_out_scenario` (crates/tables/src/write_out.rs) puts a view's query in its place, and notes the view among the `used` only inside
a function (`Writer::item_for`; `Writer::asked` never does). So only the tables under it are checked.

**Fix.** None yet.

**Test.** `bugs/open/security/named_scenario_reads_a_view_without_a_grant.py`, which is expected to fail.
