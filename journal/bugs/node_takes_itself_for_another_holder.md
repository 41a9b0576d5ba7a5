# Nodes restarted under another spelling of their addresses deleted the last copies of files

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Five nodes came back with their host names in capitals. Each joined as a new member, asked its former self whether it had a file, heard yes, and deleted it.

**Cause.** No request said whom it was for, so one process answered for two members.

**Fix.** Every request carries its addressee: the cluster, and the address as the map spells it. `Node::answer` is silent to one that is meant for another, so the former member is simply down, and then lost. A folder at a new address still joins as a new member, as a clone of a disk must.

**Test.** `a_disk_counts_once_however_its_address_is_spelt` in `cluster/src/simulation/keeping.rs`. `a_request_arrives_with_its_addressee` in `transport/grpc.rs`.

**Cost.** A header of some 60 bytes on each request. Nodes of 0.2 neither send nor check it.
