# In a JSON file, one "n/a" or "" makes INFER store amounts or dates as jsonb or text, and here there is not even a notice

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The dearest fee is "9.90", the first day is '', and nothing is said. The same values in a CSV get the notice.

**Cause.** crates/load/src/files/inference.rs, `infer`, uses `Typing` only for delimited text. crates/load/src/json/inference.rs, `see`, falls back in silence.
Mended once each load gets an error that names its column or its value, or the values compare rightly.

**Fix.** JSON's numbers and strings go through the same `Typing` as a text's fields, so a stray is the same error, and `FORMAT json` takes the `NULL` of its
hint. Strings with fractions become `numeric` ([why](../strays-and-totals.md)).

**Test.** `so_it_is_in_json` in `load_inferred.rs`.

**Cost.** A key whose strings are all like `1.10` becomes a number, as it does in a CSV.
