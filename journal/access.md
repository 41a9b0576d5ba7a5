# Rights

Call records are personal data, and in 0.2 every user read every table. The aim: PostgreSQL's roles and grants, a capture that
can be asked without its tables, and no cost to an everyday scenario.

## Where grants live

| Option | For | Against |
|---|---|---|
| A record for each role, listing its objects | one lookup | a rename or drop has to change other records in the same commit; a record is limited in size |
| A catalog value for each object | always current | no part of the transaction that creates, renames or drops the object |
| **In the object's entry** | commits, is renamed and goes with its object; the statement has looked it up anyway | a block's snapshot can be older than a `REVOKE`; a load and a `REVOKE` write the same entry |

The third was built, and the others were not. Its two faults have one mend each. A block checks its needs against the catalog's
present state as well, and so does a statement that has been giving rows for half a second. And the commit's three-way merge takes
annotations from whichever side changed them.

## Upgrading

The first idea was that an entry without the new field is readable by all. But a 0.2 node drops unknown fields when it appends to a
table, which would have made a private table public. So the legacy is on the user instead: an account without `member_of` is a member of
`pg_read_all_data`. An entry that loses its field can then only lose grants.

## Ways to a row that were found while designing

- A view lends its tables by name, and names are all that a scope has. `SELECT … FROM granted_view, what_if('c', '… (SELECT name FROM
  customers)')` would have passed. So a name is lent only if nothing but views mention it.
- `WHAT IF (UPDATE customers SET region = 'north') SELECT * FROM northern` brings every row into the view. So does `WHY NOT` on a capture
  over it, which relaxes the view's condition. A view lends nothing to a statement that varies it.
- `SET spent = name::numeric` quotes a name in its error. Hiding class 22 was not enough: a time zone, a pattern or `'today'` from a column
  is quoted in `0A000`. So the list is of the classes that are shown. An analyst's own typing mistakes were hidden too, until the
  statement was described again after an error: what fails without reading a row is told in full.
- A pinned version's manifest has the grants of its day, and its name may now be another table's. Sources are checked by table id, as they are now.
- `row` of `WHY NOT` is a row that the capture's query leaves out, which for a query without aggregates is a source row.
- `SET region = name` is declared by a class without `BY`, and lists every name in one answer. It needs the table's `SELECT`. A `CASE`
  for each letter gives the same in one longer statement, so this stops accidents and not a person. Only `BY` does that.

## Cost

Three connections took turns at one tiny scenario, 20,000 times each, on a busy machine. By the audit log the medians were 348 µs for the
built-in administrator, 367 µs for another administrator, and 396 µs for an analyst with the capture through a group. Both of the latter
decoded their accounts for each statement, so a session now only compares the records' bytes with those that it last saw.

## Differencing

What cannot be closed is differencing. Noise would close it and break promise 2, so docs/access.md says how classes limit it.

## Dropping a role

PostgreSQL refuses while the role owns or has been granted anything. But `DROP USER` is how someone is put out, and she could keep that
from succeeding. Here the account goes first, and her name is then taken out of all entries, and again before the name is given out anew. Her
objects go to nobody and not to the administrator, or her views would read with his rights.
