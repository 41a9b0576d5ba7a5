# A crash leaves `REVOKE role FROM a, b, …` half done for good

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** The first members had lost the role and the others kept it, with nothing pending.

**Cause.** Each member's account had a commit of its own.

**Fix.** One swap changes all the accounts (`Actor::update_all`).

**Test.** `a_change_of_memberships_is_whole_or_absent` in `whatif/tests/it/grants.rs`.

**Cost.** A statement can name only as many members as one commit takes, which is about a thousand. It gets `54000` beyond that.
