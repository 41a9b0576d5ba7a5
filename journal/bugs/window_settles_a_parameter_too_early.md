# A parameter without a type gets it from a window's keys, and in PostgreSQL from the select list

State: open
Class: wrong

**How it showed.** `SELECT x * $1, sum(id) OVER w … WINDOW w AS (ORDER BY id + $1)` with 1.5 gets `22P02`. It is what remains of `parameter_has_a_type_for_each_use`, and a second reader found it.

**Cause.** A call needs its window when it is bound. PostgreSQL binds windows last.

**Fix.** None yet, and none tried. Calls would have to keep their windows unbound until the end of the `SELECT`.

**Test.** `bugs/open/wrong/window_settles_a_parameter_too_early.py`.

**Cost.** None.
