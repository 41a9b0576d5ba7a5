# A backslash at the very end of a text load turned a NULL into a value

State: mended
Class: wrong
Found by: a tester (a model) of files

**How it showed.** `\N\` was stored as `N`, and under `NULL ''` a lone backslash as the empty text. PostgreSQL stores NULL.

**Cause.** The backslash was dropped from the value, but not from what is compared with `NULL`.

**Fix.** It ends its field.

**Test.** `copy_text::chosen_inputs_load_as_in_postgresql`.

**Cost.** None.
