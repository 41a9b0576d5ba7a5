# A purge that was finished without its client left no audit line

State: mended
Class: security
Found by: not recorded

**How it showed.** A node crashed just after a purge's commit. At its next start the captures were refreshed, and their answers changed, with
nothing in the log. A refresh that failed was not logged either.

**Cause.** Audit lines were written only for clients' statements.

**Fix.** Each such refresh has a line, with the purge's user, the capture and the outcome (`session/src/purge/unattended.rs`).

**Test.** `writes::a_purge_whose_node_dies_is_pending_until_it_is_finished_or_known_to_have_no_effect`.

**Cost.** None.
