# In the editor, `BEGIN`, `DELETE` and `ROLLBACK` all succeeded, and the rows were gone

State: mended
Class: lost
Found by: a tester (a model) of the workbench

**How it showed.** So did `SET ROLE` and `CREATE TEMPORARY TABLE`, after which a `DELETE` hit the real table.

**Cause.** Each run is a request, and each request a session. Only one that ended with uncommitted writes was refused.

**Fix.** The editor's requests are `self_contained`: one that would leave a block, a setting or a temporary relation behind gets `25001`, before it commits. That is
judged by the session's state, so `set_config` counts too. A run shows the tags of all its statements, and the last rows.

**Test.** `test_a_run_that_counts_on_a_later_one_is_refused` in `clients/workbench.py`.

**Cost.** In the editor, `SET` has to be `SET LOCAL`, and a run has to drop its temporary tables.
