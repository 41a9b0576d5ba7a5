# An analyst filled the disk with captures that she had dropped

State: mended
Class: security
Found by: a second reader

**How it showed.** She made a capture, opened a transaction on another connection, dropped the capture, and did so again until writes got `53100`.

**Cause.** [Her share](analysts_captures_fill_the_disk.md) counted only the captures that had names. An open transaction keeps all that its snapshot has.

**Fix.** Her dropped and replaced captures count until they are released (`Cluster::superseded`).

**Test.** `full_disks::an_analysts_dropped_captures_count_while_her_transactions_keep_them`.

**Cost.** On a disk that is nearly full, a capture can [wait for a few seconds](capture_is_refused_just_after_a_drop.md) after another was dropped. Each capture of an analyst's reads the
manifests that are superseded.
