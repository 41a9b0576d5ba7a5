# A default keeps its old rounding after `ALTER … TYPE`

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `numeric(5,2) DEFAULT 1.555` gave 1.560 as `numeric(6,3)`.

**Cause.** Only the rounded value was kept.

**Fix.** A column also keeps the number as it was written. One of version 0.2 has only the rounded value.

**Test.** `the_parts_of_one_alteration_go_in_postgresqls_order` in `session/tests/it/changes.rs`.

**Cost.** An optional field in manifests.
