# A recovery goes on from a voter with a damaged database, and gives up the sound one

State: mended
Class: lost
Found by: not recorded

**How it showed.** Three of five voters were lost, and one name was damaged in the database of the voter with the best log. The command
said to restore a backup, and so did every later run and every statement, though the other voter's database had been sound.

**Cause.** The database was looked at only after the new epoch had been noted. By then the other voter had stopped for good, and it learned
anew from the damaged one.

**Fix.** If there is another log, the database is examined before the epoch is noted. A damaged one is stopped, and the next run goes on from
the other. So is an etcd that never answers, which used to make every later run say that another recovery had come between. A log that a
recovery has passed over may have had the last changes, so it is kept like a refuted one.

**Test.** `bugs/mended/clusters/recovery_goes_on_from_a_damaged_database.py`.

**Cost.** One more read of the catalog in a recovery. After such damage the command must be run twice.
