# A passing read error made a node delete intact files

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Reads of a lone node gave EIO for the time of one query, and its tables were gone for good.

**Cause.** Any error counted as damage, and quarantine kept only eight files, whether or not another copy existed.

**Fix.** A file that cannot be read counts as missing, but stays until a good copy replaces it. A file leaves quarantine only once a good copy is here or its segment is removed. While its segment is missed it is read again, and taken back if it reads well.

**Test.** Two tests in `store/tests/it.rs`, and `bugs/mended/read_error_deletes_good_files.py`.

**Cost.** Quarantine is no longer bounded for files that nothing has replaced.
