# Under the systemd unit, a backup in `/var/tmp` would vanish with the service

State: mended
Class: lost
Found by: a tester (a model) of the documents

**How it showed.** It was read in the unit, and not seen. Other backup and export folders would be read-only.

**Cause.** `PrivateTmp` and `ProtectSystem=strict`.

**Fix.** The unit has neither.

**Test.** None. No node has been run under systemd.

**Cost.** The service can write wherever its user may, but for `/usr`, `/boot`, `/etc` and homes.
