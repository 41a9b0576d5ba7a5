# `SET LOCAL` ends at a `REFRESH CAPTURE`, so a later `DELETE` of the message empties another table

State: mended
Class: lost
Found by: a tester (a model) of the operator's tools

**How it showed.** In the editor, `SET LOCAL search_path = trial; REFRESH CAPTURE totals; DELETE FROM plans` deleted the rows of `public.plans`. A local role or scenario ended likewise, and so did each over PostgreSQL's protocol.

**Cause.** A statement that commits by itself ended its message's implicit block, and the local settings with it.

**Fix.** It commits the block's writes, and the settings last until the message or the pipeline ends (`Session::commit_early`).

**Test.** `golden/set_local_outlasts_an_early_commit.slt`.

**Cost.** None.
