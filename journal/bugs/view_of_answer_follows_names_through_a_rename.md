# A view with a list of names over `answer()` shows another column after renames

State: open
Class: wrong
Found by: a tester (a model) of the fixes to views

**How it showed.** A view over `answer('TABLE l') q (a, b)` gets `55000` once a column of `l` is renamed, and shows the other once two have swapped their names. Version 0.4 is right.

**Cause.** [The view finds its question's columns by their stored names](../columns-as-stored.md), and the string is read by today's.

**Fix.** None was tried. Without that rule, such views swap columns whenever a capture's move, which is likelier.

**Test.** `bugs/open/wrong/view_of_answer_follows_names_through_a_rename.py`.

**Cost.** None.
