# On starved cores, writes can wait 30 s for a lossy zone to step aside

State: open
Class: faults
Found by: the promise check, seed 83001, on seven nodes

**How it showed.** In one of two episodes of `zone_drops_half_its_packets`, the witness had no new write acknowledged in the first 30 s. Other clients' writes took 22 to 30 s. The load average was about 190 on 32 cores, and all nodes had just restarted.

**Cause.** The zone stepped aside only after 25 s. A link's score rises with each late answer (`control/links.rs`), and the next call waits for that answer. So the worse the loss is, the slower it presumably rises.

By reading, a node needs four late answers on each of three links, and then three windows of 2 s. With half of the packets lost, TCP's doubling pauses make single answers take seconds.
And an answer counts as late only if its sender has had ten prompt answers in a row on half of its links. Otherwise it *lowers* the score. On starved cores, just after a restart, few senders have.

**Fix.** None was tried. To score a call while it is unanswered would take a cut or a pause for a loss, and to count every late answer would have starved nodes step aside in turn.
The kernel's count of packets sent again could tell them apart, but the transport does not give it.

**Test.** That episode, which `make test` leaves out. No script shows it, since it takes starved cores and an unlucky draw of lost packets.

**Cost.** None.
