# A question in a view's `FROM` looks up its names each time that it is read

State: open
Class: wrong
Found by: not recorded

**How it showed.** A view over `(WHAT IF (…) SELECT * FROM sums)` gave the rows of `other.sums` to a session whose `search_path` began with `other`. After a rename of a table that such a question reads, the view gets `42P01`.

**Cause.** A question in parentheses is read as `answer('its text')`, and bare names in strings follow the search path of whoever asks.

**Fix.** The view now records what its questions read, and keeps those columns (`view_does_not_bind_its_question`). Names with their schemas avoid the rest.

A refusal was built and run: the view also recorded the targets of its scenario, and a statement that read it got `55000` if a bare name
now stood for another relation while the recorded one still existed. That refused the script's case, and a view over a capture whose
scenario's target is shadowed, which gives the baseline. It was not kept:

- It refused a view that is answered rightly, even in the session that had just made it. Where an analyst's capture comes first on the path,
  a statement passes it over (`SearchPath::settle`), but the view's record is made without that step. So an analyst could have broken another's views.
- The wrong rows still came if the view was read inside another question, or had `answer('…')` written out. A view of an earlier version has no record to go by.

Nothing was built to write the recorded names in the place of the bare ones. It needs the same record, and a scenario's targets may name tables that only a capture knows.

**Test.** `bugs/open/wrong/question_in_a_view_finds_its_tables_late.py`.

**Cost.** None.
