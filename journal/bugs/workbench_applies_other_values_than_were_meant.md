# The workbench lists another table's keys, misses padded keys, cuts arrays off, and loses or doubles uploaded rows

State: mended
Class: wrong
Found by: a tester of 0.6 in a browser (a model)

| How it showed | Cause | Fix |
|---|---|---|
| With three keys called `id`, "South" moved everyone to the tariff Plus. | A key's home was the smallest table that had a column of its name. | `keys.js` goes by foreign keys, and then by the query's joins with their aliases. |
| A sheet by `char(3)` missed `AB`. | Its padded key was sent as a text. | It is cast to `bpchar`. |
| A box showed −10% while +33% was applied. | Typing that ended where it began sent no event, and was never forgotten. | A new value replaces what was typed. |
| `{1.5,0.5,2.5}` showed as `{1.5,0`. | Types were matched by their beginnings. | One function matches a whole type. |
| The first of some texts without a header was gone. | It was taken for the header in silence. | The page asks, unless a word stands above numbers or dates. |
| `01067` became 1067 once `HEADER` was taken out, and `100.200.300` a number. | The types ignored the first line. | They follow the option. Groups of digits that are all as long stay text. |
| A total above a footnote doubled the sum. | Only `INFER` looks at every line, and it refused `STDIN`. | It takes `STDIN` for a table that exists, and the page asks for it. |
| A second upload under a new name doubled the first table. | The `COPY` kept the old name. | It follows the `CREATE TABLE`. |
| Of a key that was pasted twice the last value won, and a grid stopped at 300 keys. | Nothing looked. | Such a paste is refused, and the grid says where it stops. |

**Test.** `workbench_values.py`, in Chromium.

**Cost.** One more query when a capture is opened. A join inside a view is still seen only if it has a foreign key.
