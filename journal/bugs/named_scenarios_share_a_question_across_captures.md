# Two named scenarios with the same question get one answer, for two captures

State: open
Class: wrong
Found by: a tester (a model) of the last mends to questions

**How it showed.** `dear.budget` is 100 alone, and 20 beside `level.fees`, once the question's table has changed since `fees` was captured.

**Cause.** The twins are asked once, with the pinned tables of both captures.

**Fix.** A question's rows are kept by its text. Two fixes tagged the questions in a call's own text (`quoted::what_if`), and each missed some forms. The rows have to be kept for each place where a question stands, which was not built.

**Way round.** Word one of the twins differently.

**Test.** `bugs/open/wrong/named_scenarios_share_a_question_across_captures.py`.

**Cost.** None.
