# A view from a backup of version 0.4 could show another column just after the restore

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** With the restoring node held up after its commit, a view over a `COMPARE` gave 7 where version 0.4 gave 1. By reading, that lasted up to a minute if the node died.

**Cause.** The columns of a view's questions can be recorded only once all entries are there, and nothing kept clients out until then.

**Fix.** A client that uses such a view or scenario gets `55000`. The controller looks for them as soon as it sees a restore.

**Test.** `a_restored_view_shows_no_other_column_though_the_restoring_node_dies` in `whatif/tests/it/migration_from_0_4.rs`.

**Cost.** A text whose questions crash the migration is refused until it is made again.
