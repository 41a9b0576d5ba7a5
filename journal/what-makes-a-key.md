# What makes a column a key

## The problem

Under `ALLOW (ALL)`, a user without the table may compute with the value that she replaces. `fee * 1.1` is what captures are for.
`(id - 20) * (id - 20)` is the same kind of statement, and puts customer 20 first in any order by id. Only the query can tell the two apart.
Six fixes each added the uses that a tester had shown to leak, and [the next tester found six more](bugs/rank_beside_a_groups_key_singles_out_a_customer.md).

## What was weighed

Only the last was built.

| Option | Why not, or why |
|---|---|
| Allow only scaling | `id * 0.025` is rounded, so it is a threshold, and two thresholds isolate a row. |
| Go by the column's type | An id may be a float, and a quantity an integer. |
| Let only summed columns be set | It takes away `quantity * 1.1` under `WHERE quantity < 24`, and `SET region = 'north'`. |
| **A column is a key if its value in one row bears on another row, unless that is proved harmless** | Chosen. An operator or a function that nobody has thought of makes a key. |

## What is proved harmless

| Where rows meet | It is harmless if |
|---|---|
| A group, a partition or an order | the result shows the key for every row or group |
| An order | until they are folded, its places meet only what is computed from the key and the partition. All that an operator reads counts as met, but for what it only computes with (`steering`). |
| A function of several rows' values | nothing is decided by it; or they are of two tables that equalities have joined; or the query reads no other column; or it only chooses or strings them together; or it builds an amount of different columns, by adding, by multiplying, or with a sum or a product |

An amount may be set though it ranks rows. It is what the result has row by row, or in a sum or a product. To be shown as a `min` is not enough, unless that is what ranks.

The result's own order makes a key only of a column that has no fractions and no other use, and leaves insertions alone.

What an order meets is followed by the plan's columns, and no longer by the tables'. A label in a `UNION`, an `EXISTS` and another rank are made of no table's column, and yet tell about a row.

## What stays possible

A test of a row by itself or of a joined row, as in `sum(fee) … WHERE id > 0`, cannot be told from `WHERE quantity < 24`. Nor can an id that the result shows or sums be told from an amount.
Arithmetic on such a column finds a chosen row's part in the answer. [The manual](../docs/access.md#what-scenarios-can-still-reveal) says so, and the remedy is to list the columns that may be set.

## Nothing is proved harmless

The rule above still [leaked](bugs/order_by_a_hidden_id_singles_out_a_customer.md), and could not stop: `SELECT fee, id / 1000 … ORDER BY id LIMIT 1` has the plan of `SELECT name, seconds / 60 … ORDER BY seconds LIMIT 1`.
No query tells an id from an amount. Only its owner can, so she now has to: without `SELECT` on a table, a scenario sets only the columns that a line lists, and inserts or deletes only where a line says so.
That took out the search for hidden groups and orders, and all its exceptions for amounts.

About a hundred lines stay, which find the keys of joins (`capture/src/exposure/keys.rs`), for two leaks that the new rule does not reach. Whoever may read `customers` but not `calls` could set a customer's id under `ALL`.
And a line that names a join's key would let her compute with it. To have `ALL` count only for those who may read every table was weighed. It needs no keys for the first, but refuses the usual case: a price list that all may read, joined to calls that they may not.

A line with a scope or a domain counts for nothing beside `ALL`, since a statement is admitted by whichever class fits, and `ALL`'s has no limits.
