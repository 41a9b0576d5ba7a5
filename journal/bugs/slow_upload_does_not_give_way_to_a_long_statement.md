# A slow upload over HTTP keeps the room of its long statements

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** Another long statement waited 30 s, and got `53000`.

**Cause.** An upload [can now have long statements](workbench_refuses_a_file_of_many_long_headings.md), and its wait for the body did not count as one for its client.

**Fix.** It does, so the upload gives way as a `COPY` over PostgreSQL's protocol does.

**Test.** `bugs/timed/slow_upload_does_not_give_way_to_a_long_statement.py`.

**Cost.** None.
