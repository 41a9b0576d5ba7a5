# A question in a view's `FROM` looks up its names each time that it is read

State: open
Class: wrong

**How it showed.** A view over `(WHAT IF (…) SELECT * FROM sums)` gave the rows of `other.sums` to a session whose `search_path` began with `other`. After a rename of a table that such a question reads, the view gets `42P01`.

**Cause.** A question in parentheses is read as `answer('its text')`, and bare names in strings follow the search path of whoever asks.

**Fix.** The view now records what its questions read, and keeps those columns (`view_does_not_bind_its_question`). Nothing was built to write the recorded names in the place of the bare ones: the targets of the scenario's
statements would have to follow, and those may name tables that only a capture knows. Names with their schemas avoid it.

**Test.** `bugs/open/wrong/question_in_a_view_finds_its_tables_late.py`.

**Cost.** None.
