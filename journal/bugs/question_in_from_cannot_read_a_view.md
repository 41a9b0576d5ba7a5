# A question in `FROM` could not read a view, and `SEEK` took no quoted target

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT * FROM (WHAT IF (…) SWEEP … SELECT * FROM a_view) q` got `42809`, though it has no string. And `SO THAT (…) = '42'`, or `= $1` over HTTP, got `42804`.

**Cause.** Views were written out only in the outermost statement. The target was bound as a `SELECT` of its own, in which a lone literal is text.

**Fix.** A question's views are written out when it is looked up, before it is put under the scenario around it (`session/src/names.rs`).
A target that is a lone quoted literal or parameter is cast to `numeric`.

**Test.** `crates/whatif/tests/golden/names_in_a_question.slt`.

**Cost.** A question in `FROM` is parsed once more.
