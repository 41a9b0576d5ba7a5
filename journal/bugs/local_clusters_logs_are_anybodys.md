# Any user of the machine could read the logs of `whatif cluster up`

State: mended
Class: security
Found by: a second reader

**How it showed.** The nodes' folders were their owner's alone, but not `node-0.log` beside them. It has the text of each statement, and so the rows of an `INSERT`.

**Cause.** The logs were made with the default mode.

**Fix.** A new log is its owner's alone. One that is there keeps the mode that it has.

**Test.** `operations::the_logs_of_a_local_cluster_are_their_owners_alone`.

**Cost.** Whatever collects those logs as another user has to be given the right.
