# `statement_timeout` counted the client's time between two fetches

State: mended
Class: refused
Found by: a tester of the clients

**How it showed.** A JDBC export with `setFetchSize` got `57014` once it had taken longer than the timeout in all. A cancel
that found the session idle ended the portal too.

**Cause.** A portal kept the deadline of its first `Execute`, and stayed the target of a cancel.

**Fix.** Each fetch is timed alone, and a cancel between two has no effect. A user's quota still counts from the statement's
start: its stages can go on computing between fetches, so one row fetched would otherwise lift the quota.

**Test.** `protocol::neither_a_timeout_nor_a_cancel_ends_a_portal_between_its_fetches`.

**Cost.** None.
