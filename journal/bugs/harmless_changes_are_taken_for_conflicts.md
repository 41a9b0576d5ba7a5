# Two harmless changes are taken for conflicts

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed, and why.** Each is the price of a fix for a wrong answer.

| Request | Here | Cause |
|---|---|---|
| `PURGE`, after `ADD COLUMN` and a `CREATE OR REPLACE VIEW` that only shows the new column or is spelled otherwise | `WI004`. Refresh the capture, and purge again. | [Views are compared by their texts](purge_follows_a_renamed_view.md). |
| Two transactions drop different tables of one scenario, each of which took its name after it was captured | `40001` for the second. Send it again. | [Each drop writes the scenario's entry](late_name_is_lost_with_its_table.md). |

**Fix.** [Identities](../identities.md). A purge keeps the query that the capture has and reads no view, and a drop writes to no scenario.

**Test.** `golden/stored_names_keep_their_meaning.slt`, and `drops_of_a_scenarios_tables_do_not_conflict` in `crates/session/tests/it/names.rs`.

**Cost.** None of its own.
