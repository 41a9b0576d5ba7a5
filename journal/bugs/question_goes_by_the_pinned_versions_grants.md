# A statement's question went by the grants of the pinned version

State: mended
Class: refused
Found by: a tester (a model) of the core

**How it showed.** An analyst who was granted a table after its capture got `42501`, once the table had been written to. Version 0.4 answered.

**Cause.** `Call::turn_to_pinned` put the pinned entry into the scope, with its old grants.

**Fix.** It has today's owner and grants. A revocation held already, since `Call::pinned` checks today's.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
