# A lever offered a plan that the capture lacked

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** Plan 202 was inserted without a refresh. Moving students to it showed −18.42%, where a refresh gave −3.39%. A plan that had been deleted since was called missing.

**Cause.** `picker.js` read today's table.

**Fix.** It reads `sources(capture, table)`, the rows as they were captured ([why](../one-version-on-the-screen.md)).

**Test.** `test_a_lever_lists_the_captured_keys_until_a_refresh` in `clients/workbench_versions.py`.

**Cost.** None.
