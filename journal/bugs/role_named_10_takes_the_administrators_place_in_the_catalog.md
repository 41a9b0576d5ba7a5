# A role named `"10"` takes the administrator's place in `has_table_privilege`

State: open
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** The function is then false for the administrator. Version 0.4 is right. It came with 81e299d5. The name `'ANN'` also still finds `ann`.

**Cause.** `role_id` gets ids as texts, and tries the name first.

**Fix.** None was tried.

**Test.** `bugs/open/wrong/role_named_10_takes_the_administrators_place_in_the_catalog.py`.

**Cost.** None.
