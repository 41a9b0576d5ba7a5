# Lookups by columns

## The problem

A statement that joins another table becomes a lookup in constants. `each_account_answers_a_rise` joins 100,000 elasticities by account and meter, and took 708 ms: as long as DuckDB's whole rerun.
Its profile had no arithmetic near the top. Two fifths went to making the lookups, two fifths to searching them, and an eighth to freeing them.

Each row was a list of single values on the heap, and each text in it a counted allocation. The keys were copied for the test that a row is there, for each value, and for each one's hash table. A search put a row's key together again.

## The options

| Option | Why not, or why |
|---|---|
| Keep the join in the scenario's plan | Admission, levels, rosters and real writes all rest on a statement being a function of one row. |
| Use the executors' index (`keys`) | A lookup is evaluated in `exact`, which lies below it. |
| **Keep the rows as vectors, and number the key a column at a time** | Chosen. All lookups of a statement share that index. |

## What it gained

Five million rows, one quiet core, through the wire; the median of eight requests, in one run each. The second build was less optimised around the executor.

| ms | Before | After |
|---|--:|--:|
| The request | 708 | 88 |
| … binding, and reading the other table | 229 | 26 |
| … the pass over the events | 313 | 33 |

The rest is the bill above the events, which every account's change runs whole. `MERGE` still makes its pairs as rows first, and between nodes each lookup has its own copy of the keys.
