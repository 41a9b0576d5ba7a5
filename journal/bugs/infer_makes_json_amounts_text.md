# In a JSON file, one "n/a" or "" makes INFER store amounts or dates as jsonb or text, and here there is not even a notice

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The dearest fee is "9.90", the first day is '', and nothing is said. The same values in a CSV get the notice.

**Cause.** crates/load/src/files/inference.rs, `infer`, uses `Typing` only for delimited text. crates/load/src/json/inference.rs, `see`, falls back in silence.
Mended once each load gets an error that names its column or its value, or the values compare rightly.

**Fix.** None yet.

**Test.** `bugs/open/wrong/infer_makes_json_amounts_text.py`, which is expected to fail.
