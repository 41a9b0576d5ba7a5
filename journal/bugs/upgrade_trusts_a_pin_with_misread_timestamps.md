# After the upgrade, a capture was rerun over instants that 0.4 had taken for local clocks

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** The rerun gave [the same wrong sum](int96_with_a_zone_loses_its_instant.md), and `ALTER CAPTURE … ALLOW` ended the doubt.

**Cause.** A folder's pin is refused if its types cannot hold its files' values. A `timestamp` counted as holding a `timestamptz`.

**Fix.** In a folder it does not.

**Test.** `a_column_that_was_pinned_with_another_type_has_a_remedy` in `lake/src/columns.rs`.

**Cost.** None.
