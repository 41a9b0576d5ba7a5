# A role named `"10"` takes the administrator's place in `has_table_privilege`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** The function is then false for the administrator. Version 0.4 is right. It came with 81e299d5. The name `'ANN'` also still finds `ann`.

**Cause.** `role_id` gets ids as texts, and tries the name first.

**Fix.** The argument's type decides, as in PostgreSQL: a string is a name just as it is written, and a number is an id. `has_schema_privilege` had the same fault with a schema named `"2200"`.

**Test.** `grants::a_privilege_function_tells_a_name_from_an_id_by_its_type`.

**Cost.** None.
