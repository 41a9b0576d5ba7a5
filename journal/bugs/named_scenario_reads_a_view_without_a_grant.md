# A user reads a view on which she has no privilege, by naming it in a scenario of her own

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** `TABLE margins` and the typed scenario get 42501. The same statement as a named scenario gives the view's value.

**Cause.** `Transaction::write_out_scenario` (crates/tables/src/write_out.rs) puts a view's query in its place, and notes the view among the `used` only inside
a function (`Writer::item_for`; `Writer::asked` never does). So only the tables under it are checked.

**Fix.** [Rights go by uses](../rights-go-by-uses.md). The writer notes a view at the one place where it expands it, whatever text names it.

**Test.** `random_rights.rs` (`a_statement_is_allowed_just_if_each_of_its_uses_is`).

**Cost.** A scenario's user needs `SELECT` on its views, as the manual always said.
