# Where a filter guards a cast, WHY NOT does not tell that a customer is missing because she has no usage

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** A left join gives the row only if the guard is dropped too, and then another customer's 'n/a' fails the cast. The whole detail is "No relaxed
query that runs has such a row". On larger tables it was "There is data for each of id = 19, but no row has them together". Neither names the join or the
failure. Without the cast the join is named, and `trace()` names it in both cases.

**Cause.** crates/whynot/src/report.rs, `no_source`, is given no sentence on partners when the relaxed query fails.

**Fix.** None yet.

**Test.** `bugs/open/refused/why_not_hides_a_missing_partner_behind_a_guarded_cast.py`, which is expected to fail.
