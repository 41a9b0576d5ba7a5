# `COMPARE` missed the keys of `DISTINCT` and of questions

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** `21000` for `SELECT DISTINCT total / 100 FROM usage`, and for a view over `WHAT IF … SELECT`.

**Cause.** The grain took no sum under `DISTINCT` for a key, and could not see into a question.

**Fix.** A `SELECT` in `FROM` hands on its plan, which the grain follows as it does a capture's. A sum is a key where nothing else is selected, from all the groups of one grouping.
Elsewhere only the values could tell, and it takes `BY`.

**Test.** `questions::compare_finds_the_keys_of_a_question_and_of_distinct`.

**Cost.** Such a `COMPARE` that happened to have no two rows alike now shows those columns once, as keys.
