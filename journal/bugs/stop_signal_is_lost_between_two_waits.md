# A node ignored a SIGINT or SIGTERM that came just as it began to serve

State: mended
Class: crash
Found by: a test that failed

**How it showed.** `demo::the_demo_shows_its_answers_and_keeps_serving` hung once: the demo had been sent SIGINT right
after its last line, and served on.

**Cause.** Each wait for a signal made a listener of its own. The handler stays installed, so a signal between two waits
reached nobody and did not end the process either.

**Fix.** The process has one listener, which remembers a signal until the next wait.

**Test.** `process::tests::a_signal_between_two_waits_is_not_lost`.

**Cost.** None.
