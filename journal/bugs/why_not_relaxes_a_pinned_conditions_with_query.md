# `WHY NOT` relaxed the `WITH` query of a pinned condition

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** `id IN (SELECT id FROM consenting)` was pinned. An explanation dropped the `WHERE` of the `WITH` query `consenting`.

**Cause.** A `WITH` query is bound, and gets its switches, before the conjunct that reads it.

**Fix.** The binder notes which of them pinned conjuncts read, also through others, and binds the query again without switches in those.

**Test.** `golden/why_not_says_only_what_holds.slt`.

**Cost.** Such a query is not relaxed for its other readers either, since relaxed SQL has it once.
