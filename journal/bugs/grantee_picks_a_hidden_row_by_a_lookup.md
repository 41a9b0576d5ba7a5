# A grantee reads any one salary, if the capture looks it up with `->>` in a `jsonb_object_agg` of the hidden table

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The same query as a join gets 42501.

**Cause.** `Search::look_at` (crates/capture/src/exposure/keys.rs) finds keys only in boolean tests, and a lookup in JSON or in an array is none.

**Fix.** Every call, series or window function that has two tables in it links them, and a row's number stands for its order's keys. The key of a lookup is a
join's key, so it cannot be computed with. The first plan had no exception. But then `minutes * rate` would join, and `GRANT` would warn of every price. So sums
and products, with their casts, roundings and divisions by a constant, link nothing: they treat all rows alike. It is a list of what is harmless, so a new
function links by default.

**Test.** `secrets::a_grantee_cannot_choose_the_key_of_any_lookup_in_a_hidden_table`.

**Cost.** Under `ALL`, a grantee can no longer set a column that meets a hidden table's in a function such as `greatest`. A line that names the column allows
it.
