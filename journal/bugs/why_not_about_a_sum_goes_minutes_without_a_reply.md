# Asked why no line spends over 1,000, WHY NOT gives no reply for over a minute

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The query takes 0.05 s, and has fifteen operators. No row can be that large. The search has 2^15 sets to try, and gives no notice of
progress. A like question was stopped unanswered after 150 s. With 27 operators the same question took 113 s, where docs/sql.md says that the search "stops
after some seconds' work", and gave 53400.

**Cause.** crates/capture/src/why_not/search.rs, `run`: up to EXHAUSTIVE_OPERATORS there is no limit at all, and past it the limit is in terms, not in time.
Nothing uses that a sum of positive values only grows as filters are relaxed, which would settle this in one trial.

**Fix.** None yet.

**Test.** `bugs/long/crash/why_not_about_a_sum_goes_minutes_without_a_reply.py`, which is expected to fail.
