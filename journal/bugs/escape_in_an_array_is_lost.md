# A backslash in an array's unquoted member protected nothing

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `'{\NULL}'` had a NULL, and `'{a\ , b}'` had `a` without its space. A no-break space around a member was dropped too.

**Cause.** Members were trimmed and compared with `NULL` after their backslashes were gone, and by the white space of Unicode.

**Fix.** What a backslash protects is kept, and only ASCII's white space is trimmed.

**Test.** `dialect/expressions.sql`.

**Cost.** None.
