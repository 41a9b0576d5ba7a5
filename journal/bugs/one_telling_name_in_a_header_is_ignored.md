# One telling name in a header was ignored

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `Rate (EUR),Price` was loaded by place into `(fee, rate)`, so the rates became fees.

**Cause.** One name over the wrong column was taken for chance. Only two, or a whole ring, were refused.

**Fix.** A name that shares no word with its own column, and one with another, gets `22P04`, unless that column's own field resembles it more. A chance word such as `id` can now refuse a sound file, which `SKIP 1` loads. A header that shares no word with any column still goes by place.

**Test.** `load_text::one_name_that_resembles_only_another_column_is_refused`.
