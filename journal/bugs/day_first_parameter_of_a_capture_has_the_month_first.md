# Under `DateStyle DMY`, a text parameter that a capture casts had the month first

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** `SET $s = '01/04/2026'` gave 4 January where the capture has `$s::date`, and so did a sweep of `$s` over a query. Version 0.4 refused both.

**Cause.** The binder refuses where a text becomes a date, and a capture's query is not bound again.

**Fix.** The scope knows which text parameters reach such a cast in a capture's plan (`capture/src/ask/dated_parameters.rs`), and a `SET` of one to a date whose order matters gets `0A000`.
A text that an `UPDATE` stores or a subquery gives is data, and so is a mere part of a date. The capture reads those as it reads its rows, with the month first.

**Test.** `load_dates::with_the_day_first_no_parameter_of_a_capture_is_read_otherwise`.

**Cost.** A statement walks a capture's plan once for each text parameter.
