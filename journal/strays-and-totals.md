# Strays and totals under `INFER`

[The first decision](a-first-line-without-a-table.md) gave both a notice. Testers then loaded such files through psycopg, saw nothing, and read a doubled sum and 9.90 as the dearest fee.

## What else could be done

| Option | Why not, or why |
|---|---|
| Read `n/a` as NULL, and leave a total out, unasked | A guess would decide values. `NA` is also North America, and a wrongly dropped row is a loss. |
| An error wherever the notice was | Postcodes, versions and telephone numbers drew that notice, and so did four items at 10, 20, 30 and 60. |
| **An error on two signs together, and the notice on one** | Chosen. Creating the table first loads any file as it is. |

## A stray

The old rule kept only the first value that made a column text. That cannot tell `10115, n/a, 01067` from `10115, n/a, 10117`, so now every value is judged until the column is sure to be text.
It is once it has a *code* or two different words, since no option reads those. A code is a figure that is no amount (a leading zero, `1.2.3`, `100.200.300`, `555-1234`) or a word with a digit.

- One word among whole numbers stays text, as in `38, 40, XL`. Among fractions or dates it is a stray. In JSON it is one among any numbers, whose writer has said what they are.
- `$9.90` in every row stays text, with the notice. No option reads it, and the signs show in every answer. Among plain amounts it is a stray.
- The old limit of 10,000 judged values now counts only once the column is sure to be text. Before, 10,000 times `on request` hid the amounts below.

JSON had a typing of its own, which knew nothing of this. It now feeds the same one. Its hint needed an option that works, so `FORMAT json` takes `NULL`. With that, `"9.90"` had to become a number, or following the hint would
have given the same wrong maximum. Strings of mere digits stay text: a writer that quotes those means a code. So do `"1.1"` beside `"1.10"`, which the first version merged.

Parquet's strings stay text whatever they hold. Its writer has declared the type, and shows the same order. Judging them would also read every file twice on one node.

## A total

The search runs beside the load and fails it at the file's end, so it needs no second reading, and holds for later files too.

The first version compared each line that had the word with the sum of all others, in any one column, and the sum of all such lines with the rest. A tester broke it both ways in ten minutes. With half of 500 customers
on the plan `Total Unlimited`, their ids were "subtotals". And `Total` above `Average` passed, since the average spoilt the sum.

So now the evidence goes by the label:

| The label | It is a total if |
|---|---|
| Only says so, as `Grand total:` does | any one number is within 1% of the sum of the other lines, or of those above |
| Has the word among others, or is the only blank one | the same holds of two items or more, and each of its other numbers is a sum, a mean or a row's number |
| Is one of several such | all of them add up their sections, or all items |

Ids 1, 2 and 3 with no name in the third row are let through. Among three or four rows, a lone unnamed one whose only amount happens to be the others' sum is still refused.

Labels are a list of words in about fifteen languages. A total in another language, with a label, gets only the notice, and only as the last line.
