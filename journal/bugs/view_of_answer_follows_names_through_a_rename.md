# A view with a list of names over `answer()` shows another column after renames

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to views

**How it showed.** A view over `answer('TABLE l') q (a, b)` gets `55000` once a column of `l` is renamed, and shows the other once two have swapped their names. Version 0.4 is right.

**Cause.** [The view finds its question's columns by their stored names](../columns-as-stored.md), and the string is read by today's.

**Fix.** The record of a call also has the ids of the columns of the tables that its strings name. A stored column is then found under its former name or its present one,
and their order tells which (`AsStored::before_renames`). So it is with `sources()`. A name that the string spells out still goes by name at each use.

**Test.** `golden/view_of_answer_after_renames.slt`.

**Cost.** Reading such a view looks up those tables once more.
