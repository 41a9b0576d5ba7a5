# A Parquet struct's instant becomes JSON in UTC, though its writer and the loading session are both in Paris

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** April's first call is billed in March. `(call ->> 'at')::date` is 31 March. It is 1 April from `to_jsonb` in this session, from pandas, and
from the same instant in a plain column or a list.

**Cause.** crates/exact/src/vector/foreign_nested.rs, `json`, passes `Dates::default()`, and drops the file's zone too.

**Fix.** The load's zone is passed down to every leaf (`exact/src/vector/foreign_nested.rs`).

**Test.** `an_instant_in_a_struct_is_shown_in_the_sessions_zone` in `load_parquet.rs`.

**Cost.** None.
