# One long text in a table kept its captures from being made

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `53400`, "the definition of capture takes more than 4 MiB".

**Cause.** A column's least and greatest values were kept at any length, and copied into the capture.

**Fix.** A column with a text of over 256 bytes at either end has no known range.

**Test.** `crates/whatif/tests/golden/what_a_capture_need_not_refuse.slt`.

**Cost.** Conditions on such a column are not decided by its range.
