# A named scenario's `INSERT … SELECT *` failed after any change to its table

State: mended
Class: refused
Found by: a second reader

**How it showed.** If the star had fewer columns than the table, the scenario got `42601` once the table was altered, renamed or reloaded. Other errors then named the table `whatif.plans of autumn #0/6`.

**Cause.** The statement is written out with a reference for the table, and a list of all the columns that it had.

**Fix.** A list that nobody wrote may be longer than the rows, and errors get the table's name back. Such an `INSERT` in a view's own `WHAT IF` still needs its columns listed.

**Test.** The end of `golden/stored_names_keep_their_meaning.slt`.
