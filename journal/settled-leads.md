# Settled leads

Each of these was in [leads.md](leads.md), and was shown to be no bug.

- A `GRANT` can combine the options of several roles. A member of two roles with one option each granted `SELECT, INSERT` at once, where PostgreSQL grants only one of them. After a statement for each, both had the same grants from the same grantors, so nobody gains a right by it. [The manual](../docs/access.md#unlike-in-postgresql) lists the difference.
