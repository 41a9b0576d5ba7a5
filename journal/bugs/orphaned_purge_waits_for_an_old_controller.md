# A `PURGE` whose node died stayed half done while the controller was of an earlier version

State: mended
Class: security
Found by: not recorded

**How it showed.** In a cluster that was partly upgraded, a node died just after a purge's commit. Its capture kept the deleted rows, and stayed in `whatif.pending`.

**Cause.** Only the controller's node took purges over, and versions before 0.2.2 take none.

**Fix.** Once a purge has waited for 5 s, the nodes ask each other who takes purges over. If the controller's does not answer, the first that does steps in (`session/src/purge/unattended.rs`).
It does no harm if two finish one purge.

**Test.** `writes::a_purge_is_finished_though_the_controller_is_of_a_version_that_takes_none_over`.

**Cost.** A new topic of broadcast, which earlier versions decline. While a purge waits, each node asks every other once in 5 s.
