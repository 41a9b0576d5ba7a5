# A first line without a table

A load into a table has two things to hold a file to: the columns' names and their types. `INFER` takes both from the file, so it had nothing.
A title became the header, `basic;9,90` was cut at its comma, and one `n/a` made fees sort by their letters. Each load succeeded in silence.

## Error, notice, or a better guess

| Option | Why not, or why |
|---|---|
| Detect the delimiter and the title, and load by them | A guess would decide values, and the next month's file could be guessed otherwise. In `diagnosis.rs` guesses only ever go into errors. |
| A notice for all | Drivers hide notices. The table exists afterwards, so the corrected statement loads into the wrong columns. |
| An error for all | `100`, `A12` and `200` are sound codes, `plan,2025,2026` is a sound header, and a last row may equal the sum of the others. No option would load them. |
| **An error where an option reads the file, and else a notice** | Chosen. A list of columns overrules each such error, so no sound file is shut out. |

`outline.rs` holds the first record to the next 29, with the same readers and hints as `diagnosis.rs`. These sound files shaped its rules, and are a test:

- `1,red;blue` has as many semicolons in every row. So without a header, another delimiter counts only if each comma stands between two digits.
- pandas leaves the first name empty, and a spreadsheet the last ones. So only a name that is missing above values counts, and never the first.
- `a,,` may be a row. So without `HEADER`, a padded title needs a header below it.

A column is told of if it has at least as many values that look like numbers or dates as different words. Counting rows would have missed a column that is mostly `on request`.
Asking for one plain number would have missed a column in which every value has a decimal comma, and told of a list of titles with `1984` in it.

## One header

Files are read on many nodes. Their headers could come back with the remarks and be compared at the end, but then a wrong one fails only after the whole load, and
a monthly `NEW_FILES` load of one file is compared with nothing. So the coordinator reads one header first, and sends it with the files. It compares the name under which each *column* is loaded.
Sorted lists of names would pass `Preis,Rabatt` beside `Rabatt,Preis`, and lists in order would refuse a header that is taken by name.

## Totals

Words alone miss other languages, and sums alone miss totals of rounded figures, so either counts. A sum needs three rows above it, or two and an empty field: 1, 2 and 3 usually count.

## What was tried

The other options above were weighed, and not built. One wrong guess was built: a header's names were told from values by their inferred type, so `a;9,90` passed for a header, since `9,90` is text to `INFER`.

One price list was saved in 72 ways, and loaded both by `INFER` and into a table. With `INFER`, each way in which numbers or dates became text drew the notice, and each title or other delimiter the error.
Two still pass in silence. A spreadsheet's serial numbers for dates become integers, and a text keeps the space after a delimiter, as in PostgreSQL. The cost of the sums was not timed.
