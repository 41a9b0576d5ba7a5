# Sweeps get `53000` after seconds of work

State: mended
Class: faults
Found by: the script of [an earlier bug](sweeps_deadlock_each_other.md), run again

**How it showed.** Of twelve sweeps at once on four cores, up to eleven were refused after 4 to 5 s. Version 0.5 answers all. It was never released.

**Cause.** A statement counted as begun if one of its bookings had more than a light price. A sweep's points have one price, the mean of a dear one and eight cheap ones. So each was light, and a later stage was refused.

**Fix.** The prices of its bookings add up, and what it has really spent counts if that is more.

**Test.** `a_statement_has_begun_by_all_that_it_was_let_in_for_or_has_spent` in `gate/ticket.rs`.

**Cost.** A statement of many light gathers can be refused only at its first few.
