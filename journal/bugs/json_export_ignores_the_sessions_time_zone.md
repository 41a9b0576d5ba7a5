# COPY … TO (FORMAT json) writes every timestamptz in UTC, so a call of 1 April in Paris is exported as one of 31 March

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** CSV, text and to_json all give 2026-04-01 00:30+02. The JSON export gives 2026-03-31T22:30:00+00:00, to STDOUT and to a file, in arrays and
ranges too. The instant is kept, but a reader that takes its day or its clock, as a load into a date or a timestamp does, gets March.

**Cause.** crates/session/src/query.rs, `copy_out`, gives the session's `dates` to the text formats, and not to `json_line`.

**Fix.** `Value::to_json` takes the session's dates, so no caller can leave them out.

**Test.** `an_export_shows_instants_in_the_sessions_zone` in `load_json.rs`.

**Cost.** None.
