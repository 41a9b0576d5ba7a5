# `trace()` hid the rows whose partner a view had dropped

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** Two of the North's three calls were lost to a view of active customers. It said that one came and none was dropped. So with a join in parentheses, and with arithmetic in `ON`.

**Cause.** Which left rows are wanted was decided by the right side with its own filters and joins applied.

**Fix.** For an inner join it is decided without them (`whynot/src/trace/partners.rs`). Those stay that a limit, or a sum or a rank that is asked about, depends on.
If that fails on a row, the trace is made again with them.

**Test.** `golden/trace_finds_dropped_partners.slt`.

**Cost.** Such a join reads its left rows twice.
