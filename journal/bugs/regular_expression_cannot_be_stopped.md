# A regular expression could not be stopped

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `regexp_replace` with a million `\1` ran on after its timeout, and so did one search of a long text with a
large pattern.

**Cause.** Each `\1` was a search, and the engine's searches have no checkpoint.

**Fix.** Groups are read once for a match. Where text times pattern is large, we step through the automata ourselves, with
checkpoints (`regex/stoppable.rs`).

**Test.** `stopping` in `exact`, and `it_finds_what_the_engine_finds`.

**Cost.** Such searches are slower. Groups of a match whose bytes times the pattern's states pass 2²⁸ are refused with `54000`.
