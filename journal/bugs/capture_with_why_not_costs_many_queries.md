# A target list with a dozen filters costs over ten times its query to capture with WHY NOT and one price

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** 12 times on two quiet cores (9 with filters that drop fewer lines). A query of 27 operators cost 12 to 26 times on three busy nodes. The
query drops most lines before it joins. The capture keeps each call's own pattern of failed filters, about a term a call, in two levels.

**Cause.** crates/capture/src/build/why_not.rs builds the terms of the fully relaxed query at capture, whatever the query itself costs.

**Fix.** None yet.

**Test.** `bugs/long/slow/capture_with_why_not_costs_many_queries.py`, which is expected to fail.
