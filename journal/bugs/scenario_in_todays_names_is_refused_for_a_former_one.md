# After p.fee is renamed to price, a scenario that is written wholly in today's names gets 42702 if another relation has a column `fee`

State: open
Class: refused
Found by: a tester of the fixes of binding (a model)

**How it showed.** `UPDATE p SET price = fee FROM offers …` is ambiguous, and so is even `x.fee` over `(SELECT *, price * 2 AS fee FROM p) x`, which the hint's
"write the name with its table's" cannot mend. PostgreSQL and the program before b54fca19 answer all. docs/sql.md now describes the unqualified case. Control: a
capture that is made after the rename.

**Cause.** `either` (crates/language/src/bind/former_names.rs) makes a former name ambiguous beside any column of today, also where the text has the new name.

**Fix.** None yet.

**Test.** `bugs/open/refused/scenario_in_todays_names_is_refused_for_a_former_one.py`, which is expected to fail.
