# A node that did not trust its etcd's certificate said only that the catalog was unreachable

State: mended
Class: faults
Found by: a reader of the code

**How it showed.** With `--etcd https://…` the node never served, and nothing spoke of a certificate.

**Cause.** The failure was logged at debug level, and the manual did not name the files for etcd's own TLS.

**Fix.** The log and `WI002` give the last failure of an operator's own etcd. The manual names the files.

**Test.** `etcd::catalog::tests::the_failure_of_an_operators_etcd_is_told`.

**Cost.** None.
