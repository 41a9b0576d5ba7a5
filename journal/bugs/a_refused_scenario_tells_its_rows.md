# A scenario that is refused still tells which rows it picked

State: mended
Class: security

Found by: a second reader of the grants

**How it showed.** A user who may only ask a capture sent `UPDATE customers … WHERE name = 'Ida'`, and then a joined statement that fails on the changed row.
She got `54000` if there was an Ida, and `42501` if not. So she could read any column, a bit at a time.

**Cause.** A joined statement may scan its table without a right if it reads only columns that a `BY` names. That scan carries out the earlier statements, which were checked only afterwards.

**Fix.** The scan is lent only if the earlier statements are admitted (`lending_to` in `capture/src/ask/database.rs`).

**Test.** `a_scenario_that_is_refused_tells_nothing_of_the_rows_that_it_picks` in `whatif/tests/it/rights.rs`.

**Cost.** None.
