# An upload that was refused before its statements ran got a broken pipe, and not its error

State: mended
Class: refused
Found by: a tester (a model) of HTTP

**How it showed.** A statement of over 2 MiB came before a large body.

**Cause.** The rest of a body was read only after an error of a statement.

**Fix.** It is read after any error of a user who has signed in.

**Test.** The end of `http::a_body_is_loaded_whole_or_not_at_all`.

**Cost.** None.
