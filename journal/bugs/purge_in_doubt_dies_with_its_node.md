# A `PURGE` stayed half done if its node stopped

State: mended
Class: security
Found by: not recorded

**How it showed.** It is what remained of `purge_in_doubt_stays_half_done`. A purge got `40003` and its node was restarted, or the
node was killed between the commit and the last refresh. Nothing was pending, and the captures kept the deleted rows.

**Cause.** Only the process that made the commit knew that it was to refresh the captures. `unpurged` alone will not tell another:
it is also true after a purge that was cancelled, or whose refresh fails every time.

**Fix.** The writes that keep the captures pending now last until the purge ends, and their note has its user, settings and tables
(`session/src/purge/unattended.rs`). A purge that ends withdraws them. Those of a node that dies stay in the catalog as interrupted.
`whatif.pending` goes on listing them, and the controller's node takes the purge over. It gives up after eight takeovers, so that a
refresh which brings its node down does not go round the cluster. A purge that ends with `WI004` and cannot withdraw its writes
may be taken over too, and its error says so.

**Test.** `writes::a_purge_whose_node_dies_is_pending_until_it_is_finished_or_known_to_have_no_effect`.

**Cost.** A write's note has a new optional field. A purge makes one more transaction of the catalog, or three if its tables have no captures.
A purge that was committed is finished even if its user has since been demoted.
So is one that was cancelled while the catalog was out of reach, though its `WI004` does not say so.
