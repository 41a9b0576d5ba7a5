# A sweep over quoted dates or NULL failed with a type error

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `SWEEP $x IN ('2026-03-01') … WHERE paid < $x` got `42883`.

**Cause.** A quoted value and NULL were given the type text as the list was read.

**Fix.** They stay untyped until their place decides, as literals do.

**Test.** `crates/whatif/tests/golden/each_point_is_its_own_question.slt`.

**Cost.** None.
