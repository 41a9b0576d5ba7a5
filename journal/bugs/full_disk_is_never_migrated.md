# A folder of format 1 on a full disk is never served again

State: mended
Class: faults
Found by: a tester who had not written the code

**How it showed.** With only the reserve free, 0.2.3 read and dropped. The new program waited for room and took no client, and the old one now refused the folder. No release had this.

**Cause.** The migration's manifests were refused like any file.

**Fix.** While it runs, a node lets files take half of the reserve. With under 192 MiB free it still waits, and says why.

**Test.** `bugs/mended/full_disk_is_never_migrated.py`.
