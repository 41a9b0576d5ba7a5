# Two harmless changes are taken for conflicts

State: open
Class: refused
Found by: a tester of the fixes

**How it shows, and why.** Each is the price of a fix for a wrong answer.

| Request | Here | Cause |
|---|---|---|
| `PURGE`, after `ADD COLUMN` and a `CREATE OR REPLACE VIEW` that only shows the new column or is spelled otherwise | `WI004`. Refresh the capture, and purge again. | [Views are compared by their texts](purge_follows_a_renamed_view.md). |
| Two transactions drop different tables of one scenario, each of which took its name after it was captured | `40001` for the second. Send it again. | [Each drop writes the scenario's entry](late_name_is_lost_with_its_table.md). |

**What was tried.** No fix was built. The first needs a comparison of meanings, since an added column can change what the old text means. The second needs a record for each scenario and table, which changes the format. To undo either fix would bring back a wrong answer.

**Test.** `bugs/open/refused/harmless_changes_are_taken_for_conflicts.py`.
