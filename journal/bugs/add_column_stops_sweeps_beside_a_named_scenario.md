# After `ADD COLUMN`, an axis was refused beside a named scenario

State: mended
Class: refused
Found by: a tester (a model) of the core

**How it showed.** `42703` for a column that nothing read. Version 0.4 answered.

**Cause.** `Call::turn_to_pinned` took any stored scenario or call for a reader of all columns.

**Fix.** [Every scan shows today's columns](../columns-of-today.md), and the bound plan tells which are needed.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
