# `INFER` loads the slot `2026-03-01 10:00-11:00` as an instant

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** A column of hourly slots became a `timestamptz`, with 21:00 for that one.

**Cause.** The slot's end parses as an offset.

**Fix.** After a date and a space, two times that are written alike and joined by a hyphen are a text.

**Test.** `load_inferred::a_slot_is_no_instant_and_two_spellings_of_a_folder_are_two_values`.

**Cost.** An instant west of Greenwich that is written with a space and without seconds is inferred as text.
