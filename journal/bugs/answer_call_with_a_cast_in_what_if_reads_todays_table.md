# `answer(CAST(… AS text))` in `what_if()` reads today's rows beside its twin in `FROM`

State: open
Class: wrong
Found by: a tester (a model) of the last mends to questions

**How it showed.** The figure is 40 alone and 200 beside the twin. So it is with further parentheses, or `"answer"`.

**Cause.** The twins are asked once, over today's tables.

**Fix.** A question's rows are kept by its text. Two fixes tagged the questions in a call's own text (`quoted::what_if`), and each missed some forms. The rows have to be kept for each place where a question stands, which was not built.

**Way round.** Word one of the twins differently.

**Test.** `bugs/open/wrong/answer_call_with_a_cast_in_what_if_reads_todays_table.py`.

**Cost.** None.
