# No cluster with credentials could start on etcd 3.7

State: mended
Class: faults
Found by: a reader of the code

**How it showed.** On a stand-in for etcd 3.7, every voter exited at once.

**Cause.** etcd 3.6 renamed `--experimental-peer-skip-client-san-verification`, and 3.7 has only the new name.

**Fix.** The node asks etcd for its version, and uses the new name from 3.6 on.

**Test.** `etcd::process::tests::the_flag_has_the_name_that_the_installed_etcd_knows`. No real 3.7 was tried.

**Cost.** One more run of `etcd --version` when a voter starts.
