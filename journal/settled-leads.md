# Settled leads

Each of these was in [leads.md](leads.md), and was shown to be no bug.

- A `GRANT` can combine the options of several roles. A member of two roles with one option each granted `SELECT, INSERT` at once, where PostgreSQL grants only one of them. After a statement for each, both had the same grants from the same grantors, so nobody gains a right by it. [The manual](../docs/access.md#unlike-in-postgresql) lists the difference.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy. Over 200,000 rows and with `WHY NOT` alone, the node was idle at once. With three more classes it used 3.8 s of a core in the next five, or 2.3 s with `level_cache = off`, and then none. That fits the baselines and levels which are made ahead, and those are given up after five minutes.
