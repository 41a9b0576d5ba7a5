# A capture of a price waterfall, in which each step looks its rule up by the amount so far, takes about 3.5 times as long with each step

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** With eight steps the query takes under a second, and the capture over 20 s. PostgreSQL's time grows in step with the chain. Control: three
steps.

**Cause.** not traced. By reading, value_of in language/src/bind/inline.rs makes each call a subquery whose domain is a copy of all the steps before it.

**Fix.** None yet.

**Test.** `bugs/long/slow/capture_of_chained_lookups_takes_exponential_time.py`, which is expected to fail.
