# A lone `COPY … FROM 'file'` that comes by the extended protocol, as JDBC sends everything, is not tried again after a conflict

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Two sessions load one folder with `NEW_FILES`. As simple queries they get `COPY 100000` and `COPY 0`. Sent as Parse, Bind, Execute and Sync
in one go, one gets 40001. An `UPDATE` that is sent so is tried again.

**Cause.** the extended protocol begins an implicit block for every `COPY … FROM`, though only one from STDIN needs it.

**Fix.** None yet.

**Test.** `bugs/long/refused/lone_copy_by_the_extended_protocol_is_not_retried.py`, which is expected to fail.
