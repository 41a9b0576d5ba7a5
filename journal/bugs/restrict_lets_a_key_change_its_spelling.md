# `ON UPDATE RESTRICT` lets a key in use go from 1.0 to 1.00

State: mended
Class: wrong
Found by: a tester (a model) who tried keys of every type against PostgreSQL

**How it showed.** The update succeeded, where PostgreSQL gives `23503`. So it was for `-0`, and for ranges, arrays and `jsonb` of numbers. It was never released.

**Cause.** A key counted as unchanged if it was equal. PostgreSQL compares its bytes.

**Fix.** Of a type whose equal values can differ, the spellings are compared.

**Test.** `a_foreign_key_compares_as_its_parent_does_and_restricts_another_spelling` in `session/tests/it/changes.rs`.

**Cost.** Two texts for each row whose key of such a type is set, under `RESTRICT`.
