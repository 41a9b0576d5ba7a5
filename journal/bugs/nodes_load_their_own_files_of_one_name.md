# Nodes loaded their own, different files of one name, size and time

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Two thirds of the rows were last week's.

**Cause.** Name, size and time of writing were taken for a file's identity.

**Fix.** Its inode and time of change belong to it too. Those agree on a shared volume, and cannot be carried over to a
copy. What another node does not have, the client's node reads.

**Test.** `files::local::tests::another_file_of_the_same_size_and_time_is_not_taken_for_it`, and
`bugs/mended/nodes_load_their_own_files_of_one_name.py`.

**Cost.** Where every machine has its own equal copy of the files, one node now reads them all. Use a shared volume or
S3 for a large load.
