# A capture that version 0.2.1 made with gates was doubted, since gates are now put elsewhere

State: mended
Class: refused
Found by: not recorded

**How it showed.** A capture whose subquery fails but is asked for by no row was rerun, and got `WI001` once its tables were dropped.

**Cause.** `capture/src/review.rs` compared the stored plan with the one that has today's gates.

**Fix.** Unless version 0.2 made it, the plans are also compared without any gates, which change no row.

**Test.** `a_capture_with_other_gates_is_trusted` in `crates/whatif/tests/it/formats.rs`.

**Cost.** None.
