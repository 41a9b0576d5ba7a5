# One record of a statement's rights

## The problem

Rights were checked in three ways. Names were checked before the statement ran, into a list that went to its guard and its commit. Pinned
versions were checked as they were read, into no list. A question in `FROM` had a list of its own. So a revocation missed whatever took the second or
third way, and every administrator's cursor.

And a table that a view lent was exempt by name, less the other uses that the check could think of. It had not thought of a scenario that changes the table
for a capture which does not read it. Such a statement is run for its errors and notices.

## The rule

There is one list, in the `Call`. Whatever checks a right adds it there, and the guard and the commit read it. It starts with what the user is: an
administrator, or someone who may take a role.

A scenario gets no exemption at all. Each of its statements is checked in `Database::apply`, through which all of them run.

## Options

| Option | Why not, or why |
|---|---|
| Add the targets of scenarios' statements to the uses that undo an exemption | One more subtraction. It would also refuse `what_if()` on a granted capture beside a view of the same table, which shows nothing hidden. |
| Give the scans of a view's text names of their own, and refuse all others in `Scope::input` | Views are written out as text, so the binder, scenarios and plans' messages would all have to know such names. The statement's own text is already resolved by itself, before any view, and all that it names needs `SELECT`. |
| **Check scenarios where they run, and refuse a stored scenario's names in the `SELECT`** | Chosen. Those were the two ways to a table that its name in the statement's own text did not cover. |

Notices check a right and record nothing. Otherwise the `REVOKE` of a table would end a cursor on a capture which its user may still ask, since
nearly every scenario is tried for the notice that it changes no row.

The user `whatif` cannot be demoted, so its statements still have no guard.
