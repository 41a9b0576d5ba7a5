# relaxed_sql lacks the row on PostgreSQL, if the capture reads a view from another time zone that has an array literal of instants

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The literal is printed as $stored_m_Asia_2fTokyo${2026-02-01}$stored_m_Asia_2fTokyo$. PostgreSQL takes that for a plain string, in its
session's zone. Control: the same view with a single instant.

**Cause.** post_visit_value in language/src/relaxable/editor.rs writes a stored literal with its offset, unless it has a brace.

**Fix.** The binder notes each stored literal with its text, and so each member of an array after `ANY`. All are written with their offsets.

**Test.** `relaxed_sql_gives_its_row_in_postgresql` in `random_forms.rs`.

**Cost.** None.
