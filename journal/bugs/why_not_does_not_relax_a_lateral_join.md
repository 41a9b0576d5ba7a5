# WHY NOT says `no_source` of an account that an inner join to `unnest` drops, though making that join a left one gives the row

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** "Even with everything relaxed, no row has name = 'cy'". cy is in `accounts`, with no add-ons. `trace()` gives no row at all.

**Cause.** crates/language/src/bind/relax.rs, `inner_join`: a join gets a switch only if its ON has a key equality, and that of a lateral join lies inside its
right side.

**Fix.** None yet.

**Test.** `bugs/open/wrong/why_not_does_not_relax_a_lateral_join.py`, which is expected to fail.
