# With no fault at all, nodes lose their leases and refuse reads, once a few thousand names change beside open transactions

State: open
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Each of twelve nodes had an idle transaction, and 3,600 views were dropped. The delegates were marked down in turn, and reads there waited or got `WI002`, until the transactions ended.

**Cause.** A heartbeat lists each superseded manifest that its node holds. `Delegate::take_batch` bounds a batch by count, etcd refuses one of over 1.5 MiB, and it is sent again without end.

**Fix.** None yet. Pack requests by their bytes. A heartbeat that is too large should pin all since its oldest revision.

**Way round.** Set `idle_in_transaction_session_timeout`.

**Test.** `bugs/open/faults/open_transactions_overflow_the_delegates_heartbeat.py`.

**Cost.** None.
