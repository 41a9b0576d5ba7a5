# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- If a node dies just after it has restored a backup of an earlier version, `migrate::finish_restored` is left to the controller. Views and scenarios may be used before that.
- The watchdog starts before the folder is claimed, so it might probe another cluster's folder.

## Could hang or starve

- In records under faults, a `COMMIT` with a timeout of 0.9 s got `57014` after 10.2 s (seed 610583), a timeout came 5.9 s late on a very busy machine (910902), and two `WI002` came before `unreachable_timeout` (910901).
- One lost piece voids a level that lies beside its shards, and the scans that follow starve its remaking. That may be why [scans back up](bugs/scans_back_up_during_repair.md). A trial showed it only at times, and its control has failed.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy long after it has returned. Five such captures, of 10 and 300 rows, did not.
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- A whole `BACKUP`, if one node has the folder mounted read-only.
- Open transactions, after a `cluster recover --etcd` of a catalog that was sound: it always raises the epoch.
- A `REVOKE` or `DROP` of a restored table: `RESTORE` does not check the bounds on definitions and on a table's captures, which the new cluster's catalog may have lower.
