# Some valid SQL was called a syntax error

State: mended
Class: refused
Found by: not recorded

**How it showed.** `BETWEEN ASYMMETRIC`, `ORDER BY … USING`, `GROUP BY DISTINCT`, nested `GROUPING SETS`, an alias after `USING (…)` and `substring(… FOR … FROM …)` got `42601`, and not `0A000`. So did `GROUP BY ALL k` and `substring(… SIMILAR …)`.

**Cause.** `sqlparser` does not read them.

**Fix.** A text that has failed to parse is searched for these forms, and the first is refused by name, with what to write in its place (`parse/lacking.rs`). The word `ASYMMETRIC` changes nothing, and is passed over.

**Test.** `golden/rare_syntax_is_refused_by_name.slt`.

**Cost.** A text that has both such a form and a real mistake gets `0A000`. A form that is not listed there still gets `42601`.
