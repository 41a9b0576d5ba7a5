# A JSON load fills a column with its default and says nothing of it, if the objects have ten keys that the table does not want

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The table has `amount`, and the events call it `amount_eur`. With few other keys, two notices tell of that. With a dozen others, as most
events have, only ten of those are named. Neither `amount_eur` nor `amount` is, nothing says that more were left untold, and every amount is stored as 0.

**Cause.** crates/load/src/remarks.rs keeps the first ten notes of a load and drops the rest in silence. The note of a column without a key comes last of all.
The same bound covers the note of a sheet's total.

**Fix.** Unused keys have a bound of their own, and a last notice says when any were left out. The rows were as documented, and as `json_to_record` gives them;
the fault was the missing notice.

**Test.** `unused_keys_crowd_out_no_other_notice` in `load_json.rs`.

**Cost.** None.
