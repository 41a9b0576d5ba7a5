# After a rename, a named scenario read today's rows under a statement's question

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** The same statement gave 40 before a rename, and 200 after it.

**Cause.** The scenario then names its table by a reference, which `Call::turn_to_pinned` did not follow.

**Fix.** It follows references, and gives each the pinned version's columns under the stored names.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
