# Where a filter guards a cast, WHY NOT does not tell that a customer is missing because she has no usage

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** A left join gives the row only if the guard is dropped too, and then another customer's 'n/a' fails the cast. The whole detail is "No relaxed
query that runs has such a row". On larger tables it was "There is data for each of id = 19, but no row has them together". Neither names the join or the
failure. Without the cast the join is named, and `trace()` names it in both cases.

**Cause.** crates/whynot/src/report.rs, `no_source`, is given no sentence on partners when the relaxed query fails.

**Fix.** The search keeps the sets whose queries fail. If nothing explains the row, `detail` names the first that gives it when the other rows are left unread, with its error and what each operator held back. Rows without a partner are also looked for when the fully relaxed query fails.

**Test.** `golden/joins_that_drop_rows.slt`.

**Cost.** Up to eight narrow queries for such a `no_source`.
