# On loopback, a wrong password signed in as the administrator

State: mended
Class: security
Found by: a tester (a model)

**How it showed.** After `ALTER USER whatif PASSWORD`, any password or none still let `whatif` in, by SQL and by HTTP. So any local user was the administrator, and so was any client of a local proxy.
A workbench tab whose password had been changed dropped it, asked again without one, and became the administrator's.

**Cause.** `server/src/access.rs` trusted by the listeners' addresses alone. That was also how a lost password was reset.

**Fix.** Loopback is trusted only while neither the catalog nor `--password-file` has a password. `whatif reset-password` leaves a verifier in a node's folder, which the node puts into the catalog. A tab that was refused sends nothing until somebody signs in.

A node that is cut off cannot know whether a password has been set. To refuse at once would keep a cluster without one from ever waiting out an outage with `SET unreachable_timeout`. To go by what it last heard would let a session in that outlasts the cut.
So it lets the client in, and checks with the catalog before the first statement that is no `SET`.

**Test.** `whatif/tests/it/passwords.rs`, with `workbench_loopback.py` in a browser.

**Cost.** Each node looks for a file once a second. A session that is opened without a password during an outage waits for the catalog before its first statement.
