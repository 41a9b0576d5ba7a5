# `--unreachable-timeout-s` does not change how long a statement waits

State: open
Class: refused

**How it showed.** With 40, a statement got `WI002` after 10 s, and `SHOW unreachable_timeout` gave `10s`. The help says that the flag is how long a statement waits.

**Cause.** Every session begins with the default of `statement/src/settings.rs`, and `Session::dataflow` puts that in the flag's place.

**Fix.** None has been tried. The flag should be what a session begins with, and goes back to on `RESET`. Until then, `SET unreachable_timeout`.

**Test.** `bugs/open/refused/unreachable_timeout_flag_is_ignored.py`.

**Cost.** None.
