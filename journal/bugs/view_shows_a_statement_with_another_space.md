# A view of `COMPARE STEPWISE` shows a statement with one space more

State: mended
Class: wrong
Found by: `random_questions`, on seed 5000

**How it showed.** The space stood before `what_if(`.

**Cause.** Taking [the record of its columns](../columns-as-stored.md) out of the text left a gap.

**Fix.** Its characters are only removed.

**Test.** `a_text_is_shown_as_it_was_written` in `language/src/as_stored.rs`.

**Cost.** None.
