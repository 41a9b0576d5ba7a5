# A header in nearly the columns' words swapped them

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `rate,fee` was loaded by place into `(monthly_fee, rate_per_minute)`, and so were `rates,fees` into `(fee, rate)` and `Setup fee (EUR),Fee (EUR)` into `(fee, setup_fee)`.

**Cause.** A field counted as misplaced only if it had all of another column's name, and not its own.

**Fix.** Fields that would all resemble their columns more if they changed places are refused (`better_elsewhere` in `load/src/delimited/header.rs`). [One telling name](one_telling_name_in_a_header_is_ignored.md) was mended later. A header in another language, or in synonyms, still goes by place.

**Test.** `load_text::a_swap_is_seen_in_names_that_only_resemble_the_columns`.
