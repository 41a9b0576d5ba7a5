# `U&'\0000fence'` became NULL

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** A query that selected it gave NULL. Other such strings gave a text with a NUL, as in version 0.4.

**Cause.** The tokenizer lets that one escape through, and the text is [the mark of a fence](text_that_spells_a_fences_mark_becomes_null.md).

**Fix.** The binder gives `42601`, as PostgreSQL does. A stored definition with such a string can so still be parsed, listed and dropped.

**Test.** `golden/computed_key_of_a_dropped_row.slt`.

**Cost.** An older view or definition that has the escape now gets that error.
