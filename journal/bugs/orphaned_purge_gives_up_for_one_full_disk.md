# A `PURGE` whose node dies is never finished if the controller's disk is full

State: mended
Class: security
Found by: a tester (a model) of the promises

**How it showed.** `whatif.pending` soon listed nothing, but the captures stayed `unpurged`, and showed the erased customer.

**Cause.** Only the controller's node took a purge over, and it gave a capture up at the first error of its disk or its memory.

**Fix.** A node whose disk fails a refresh leaves the purge as a dead one would, and the next takeover falls to a node by lot. After five takeovers the purge stays pending where it is, and tries every 30 s. A want of memory is tried again like an outage.

**Test.** `operations::a_purge_without_its_client_outlasts_a_full_disk`.

**Cost.** Those takeovers count towards the eight after which a purge that kills its nodes is given up.
