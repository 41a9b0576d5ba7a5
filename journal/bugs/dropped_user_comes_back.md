# A user who had been dropped came back after a voter had stalled

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** A late copy of `CREATE USER` was carried out after the `DROP USER`.

**Cause.** It expected the stamp 0, which an absent key has both before and after.

**Fix.** Each removal stamps one of 256 keys, chosen by the value's name, and a creation expects that stamp too.

**Test.** `simulation::catalogs::a_late_copy_brings_no_removed_value_back`.

**Cost.** One more transaction for each change of a user.
