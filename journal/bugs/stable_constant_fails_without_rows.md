# A stable expression without columns fails though there is no row

State: open
Class: refused

**How it showed.** Seed 8200227 of `whatif-bench fuzz`. `UPDATE t SET n = 1e9 * extract(hour FROM TIMESTAMPTZ '…')` gets `22003` on an empty table, and `SELECT 1 / (extract(year FROM now()) * 0) FROM t` gets `22012`.
PostgreSQL answers both, and fails as we do once there is a row. Version 0.2.2 fails too.

**Cause.** PostgreSQL's planner does not fold what depends on the clock or the time zone. We bind `now()` as a literal, and `is_stable` in `exact/src/simplify.rs` lacks `extract` of a `timestamptz`, and others that `language/src/bind/stable.rs` lists.

**Fix.** None has been tried. Adding them to `is_stable` would change the plan of every stored capture that has `extract(year FROM now())`, and so put its terms in doubt. They have to stay folded unless that fails.

**Test.** `bugs/open/refused/stable_constant_fails_without_rows.py`.

**Cost.** None.
