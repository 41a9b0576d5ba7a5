# A refresh after a reload counted a formerly heavy key's rows twice

State: mended
Class: wrong
Found by: a tester (a model) of changing data

**How it showed.** A customer had 12,000 of 48,000 payments, which were therefore dealt over the shards. After `TRUNCATE` and a load with 9,000 of his, an
incremental `REFRESH` left his calls counted twice, at the baseline and in every scenario.

**Cause.** A table that is emptied forgets its split keys. `Stack::if_local` asked only whether today's tables let each shard make its own terms.
Each shard then took its own old rows for all that its old terms came from.

**Fix.** `Editor::local_distribution` gives each source a placement that holds before and after its change, with the split keys of both versions.
It alone decides what can be done shard by shard. Terms that were stored wrongly are put in doubt by the migration.

**Test.** `refresh::a_key_that_is_heavy_no_more_is_counted_once`.

**Cost.** The one refresh after such a reload exchanges rows, or starts afresh.
