# A CSV that has gained a field loads that field into the column which its folder gives, with no error and no notice

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Calls/month=3/ has `id,amount`, and INFER makes (id, amount, month). April's export, in month=4/, has `id,amount,seconds`. The same COPY
stores its 600 seconds as the month. So it does if both files are in one load, or the table was made by hand.

**Cause.** crates/load/src/delimited/header.rs. `columns` takes every column to be in the file once the header has as many fields as the table (`has_all`),
whatever their names. `Headings::check` compares only the positions that both files supply, so it misses that the other file's folder gave this one.

**Fix.** A folder gives its column unless the header names it or the statement lists it. The count of fields no longer decides. A field that is
then left over is an error, whose hint says how to take it or leave it out.

**Test.** `a_new_field_never_takes_the_place_of_a_folders_value` in `load_folders.rs`.

**Cost.** A header that has the folder's column under an unrelated name, as `Monat` under `month=3`, needs a list of columns.
