# Eight refreshes of one capture, which takes about three seconds, go over a minute without a reply on an idle node

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** Eight refreshes of eight such captures at once take 9 s, or 25 s on one core. Of one capture the last takes 68 s, and two get 40001; on one
core four have no reply after 75 s. All run to their end, one commits, and the others begin again from nothing.

**Cause.** `Intent::Refresh` in capture/src/commit.rs finds out only at the commit (`still`) that another has come first, and `run_in_transaction` in
session/src/session.rs starts it again, even if that other read a later snapshot than this statement needs. Nothing makes them queue or join. A fault only
starts it: refreshes that have waited for the same lost node all go on together.

**Fix.** None yet.

**Test.** `bugs/long/crash/refreshes_of_one_capture_restart_each_other_for_a_minute.py`, which is expected to fail.
