# `CREATE OR REPLACE VIEW` is refused when a factor goes from 0.9 to 0.95

State: open
Class: refused
Found by: a tester (a model) of clients

**How it showed.** It gets `42P16`. In PostgreSQL `price * 0.9` and `price * 0.95` are both a plain `numeric`.

**Cause.** `create_view` in `session/src/definition.rs` compares the binder's types, whose digits follow the literal's.

**Fix.** None yet. Compare declared types only.

**Way round.** Cast the column, or drop the view first.

**Test.** `bugs/open/refused/view_cannot_be_replaced_with_another_factor.py`.

**Cost.** None.
