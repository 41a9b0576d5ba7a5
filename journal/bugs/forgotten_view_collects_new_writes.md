# After the catalog had forgotten, a node with an older view deleted the files of new writes

State: mended
Class: lost
Found by: a second reader

**How it showed.** Found by reading, and shown in the simulation. The catalog went back by a minute, a write staged its segments,
and each node that had yet to renew its view deleted them. A commit looks at its copies again, so this mostly fails the write,
but a pass that was held up could delete after that look.

**Cause.** A write is numbered by the revision at which it began, and a catalog that forgets gives revisions out again. To the
older view, the new write was one that had ended and left garbage.

**Fix.** A pass lists the disk first and takes its view afterwards, and collects only if the catalog cannot have forgotten
anything since that view was renewed (`Repair::pass`).

**Test.** `a_view_that_the_catalog_has_forgotten_is_no_proof_against_later_writes` in `simulation/forgetting.rs`.

**Cost.** A node that has not reached the catalog for 19 s collects nothing until it does.
