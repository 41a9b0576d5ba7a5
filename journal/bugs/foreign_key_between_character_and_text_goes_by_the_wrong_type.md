# A foreign key between a `character` and a text takes orphans

State: mended
Class: wrong
Found by: a tester (a model) who tried keys of every type against PostgreSQL

**How it showed.** A `char(3)` child took `DE` though its `text` parent had only `DE ` with a space, and a `text` child was refused `DE ` though its `char(3)` parent had `DE`. So it was in scenarios. It was never released.

**Cause.** Of two string types the first decides, and the child's came first. PostgreSQL casts the child to its parent's type.

**Fix.** The parent's comes first.

**Test.** `a_foreign_key_compares_as_its_parent_does_and_restricts_another_spelling` in `session/tests/it/changes.rs`.

**Cost.** None.
