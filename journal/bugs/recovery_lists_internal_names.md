# `whatif cluster recover` told the operator to drop names that no statement knows

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** Among the tables and captures with missing files it listed `whatif.pins.14050a32192abb6e.k`.

**Cause.** A pin is a name in the catalog like any other, and the command printed those as they are.

**Fix.** A pin is listed by its capture, as `k (a table that it pins)`.

**Test.** `an_operator_is_told_of_a_pin_by_its_capture` in `tables/src/pins.rs`.

**Cost.** None.
