# Clients that stop reading the rows of their committed RETURNING hold a node's memory for good, and other statements get no answer, or 53200

State: mended
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** 45 programs each delete 9 MB of rows with RETURNING, and stall. A query of a second then waits until its timeout of 40 s. Beside the same in
open blocks, it is answered.

**Cause.** A statement that has begun to commit cannot be stopped, and a lone write stayed so until its last row was sent.

**Fix.** A reply of more than 64 KiB can be stopped again once the commit is over, and its error is then `40003` ([why](../replies-before-commits.md)). So the node takes its memory back as it does a cursor's.

**Test.** `replies::a_write_whose_reply_fails_is_undone_or_called_committed` stops such a reply by a cancel, which takes the same way. `bugs/mended/clusters/unread_returning_keeps_other_statements_out.py` fills the memory.

**Cost.** A cancel or a timeout that comes during the commit of a write with a long reply now ends that reply with `40003`.
