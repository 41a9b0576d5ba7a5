# The upgrade gives a view over `what_if()` in a schema the columns of a namesake in `public`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** The cost showed as the revenue.

**Cause.** [The migration](../columns-as-stored.md) described each call with the search path `public`.

**Fix.** It describes it with each schema, and records it only if all that find it agree.

**Test.** `formats/unrecorded-calls.slt`.

**Cost.** An older call with such namesakes goes by the columns of each use, until its view is made again.
