# WHY NOT was refused where a subquery had the `*` of a relation that relaxed SQL numbers

State: mended
Class: refused
Found by: not recorded

**How it showed.** `FROM (… ORDER BY day) j, LATERAL (SELECT j.*) l` under a window got `0A000`, since `j.*` had the number too.

**Cause.** Only the stars of the `SELECT` whose items are numbered were written out.

**Fix.** So are those further in that name one of its relations (`note_star` in `language/src/bind/relax.rs`).

**Test.** `the_star_of_an_outer_relation_has_no_number` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
