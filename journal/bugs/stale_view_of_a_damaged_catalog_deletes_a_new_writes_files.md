# A node that has found the catalog damaged goes on deleting by its last view

State: mended
Class: lost
Found by: seed 9 of the simulation's assortment, once the format's number had changed every manifest's hash

**How it showed.** A name was put back as it was before. Nodes patch their mirrors by what has changed, so they saw that only some 80 revisions later, and then refused the catalog. The earlier, sound one was put back, and gave the number 460 to a new write.
One node's last view was of revision 498, in which no write 460 was open. It removed that write's files. The commit looks for its copies again, so nothing acknowledged was seen to go, but a copy could be removed just after that look.

**Cause.** A view proves garbage for as long as the catalog cannot have forgotten, which is 20 s after the heartbeat. Every refusal ended that, but for `Damaged`, which keeps the lease because one bad voter should cost readers nothing. The lease and the proof hung on one field.
`trust.rs` said that such a node deletes nothing.

**A wrong guess.** The failure came while the false catalog was last mentioned, so we looked for a node that had believed it. All had refused it. The harm came after the true one was back.

**Fix.** After any refusal a view proves nothing until a heartbeat that began later has come back (`Cache::remembered_until`). The lease is as before.

**Test.** Seed 9 of both tests in `cluster/src/simulation/assortment.rs`, unchanged.

**Cost.** After one damaged answer, a node reads the state once more, and doubts the proposals that it finds, as it does after a gap.
