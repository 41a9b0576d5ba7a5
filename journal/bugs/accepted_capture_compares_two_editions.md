# `COMPARE` on an accepted capture takes its baseline from a time zone's old rules and its scenario from the new, and shows a false difference

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** After new rules for a zone and `ALTER CAPTURE … ACCEPT`, an undeclared scenario that changes no value was said to move fees from November to December.

**Cause.** In `capture/src/doubts.rs` each side chooses for itself. The baseline comes from the accepted terms, and the rerun from a plan that is bound under the new rules.

**Fix.** None yet. Choose one edition for each statement and capture, and refuse a statement that needs both.

**Way round.** Refresh the capture, and do not accept it.

**Test.** `bugs/open/wrong/accepted_capture_compares_two_editions.py`.

**Cost.** None.
