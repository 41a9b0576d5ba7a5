# `--unreachable-timeout-s` did nothing for statements

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** With 40, a statement got `WI002` after 10 s, and `SHOW unreachable_timeout` said `10s`.

**Cause.** Every session began with the setting's own default, which took the flag's place.

**Fix.** A session begins with the flag's value, and `RESET` goes back to it.

**Test.** `operations::sessions_begin_with_the_nodes_unreachable_timeout`.

**Cost.** Whoever gives the flag less than 10 now has statements refused that much sooner.
