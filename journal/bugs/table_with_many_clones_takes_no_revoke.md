# Once 800 clones with long names pin a table, no right on it can be revoked, and it cannot be dropped

State: open
Class: refused
Found by: a tester (a model) of durability

**How it showed.** `REVOKE` and `DROP TABLE` get `53400`, "the catalog cannot change 802 names at once". [An analyst can bring that about](many_captures_block_a_revoke.md).

**Cause.** `announce_to_captures` and `remove_pins_of` in `tables/src/commit.rs` change every pin in one proposal, which may have 512 KiB.

**Fix.** None yet. Bound the pins when a capture is made, so that its table can always be revoked, purged and dropped.

**Way round.** Drop some of the clones first.

**Test.** `bugs/open/refused/table_with_many_clones_takes_no_revoke.py`.

**Cost.** None.
