# Some captures cost over ten times their query, and some scenarios are slower than their rerun

State: open
Class: slow
Found by: not recorded

**How it showed.** Of 1,000 random reports, 49 captures and 39 of 3,531 scenarios did. On 200 machines forty full scans
at once took 2.4 s, and [999 missed every target of time](../../docs/scale.md).
The revenue of four million calls as one total, on five nodes, cost 19 queries in processor time in one run, and 9.9 in another (`bugs/checks/costs_of_a_hot_group.py`).

**Cause.** See [docs/speed.md](../../docs/speed.md).

**Fix.** None has been tried in this version, which changes nothing for speed.

**Test.** `bugs/long/slow/costs_pass_their_bounds.py`. Those figures are of 0.2, and many cases have become cheaper. Of 20 that passed a bound then, 3 did on 0.4.0, in one run on a busy machine.
The script's first two seeds are now within their bounds or just at them, so it has two more: a capture of 12.3 times its query, and a scenario that takes twice its rerun. What needs 200 machines has no test.

**Cost.** None.
