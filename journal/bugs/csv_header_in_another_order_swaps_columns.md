# A header in another order swapped two columns

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** `plan,rate,fee` was loaded into `(plan, fee, rate)` by place.

**Cause.** The header was passed over, as in PostgreSQL.

**Fix.** It is believed (`load/src/delimited/header.rs`). See [misreads.md](../misreads.md).

**Test.** `load_text::no_field_goes_into_a_column_while_the_header_names_another`.
