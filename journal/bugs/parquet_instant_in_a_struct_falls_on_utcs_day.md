# A Parquet struct's instant becomes JSON in UTC, though its writer and the loading session are both in Paris

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** April's first call is billed in March. `(call ->> 'at')::date` is 31 March. It is 1 April from `to_jsonb` in this session, from pandas, and
from the same instant in a plain column or a list.

**Cause.** crates/exact/src/vector/foreign_nested.rs, `json`, passes `Dates::default()`, and drops the file's zone too.

**Fix.** None yet.

**Test.** `bugs/open/wrong/parquet_instant_in_a_struct_falls_on_utcs_day.py`, which is expected to fail.
