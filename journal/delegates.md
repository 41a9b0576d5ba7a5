# Delegates, changes and notices

**The problem.** On 1,000 one-core machines every node called etcd. The cluster did not form, and two losses stopped it ([collapse.md](collapse.md)).
To keep the calm load at 100 calls a second, a lease lasted 20 s, and a write waited for it up to three times. After any write each node read the whole state,
and after any change of the map, the whole map. A commit sent every node two notices.

**What we do.** The first node of each placement group carries all its group's calls, batches the heartbeats, and hands down what has changed. A heartbeat
is sent every 1.5 s and a lease lasts 7 s, at any size. The essays atop `delegate.rs`, `errand.rs`, `mirror.rs` and `notice.rs` in `cluster/src/catalog` say how.

## Why no node answers the old way after an acknowledgement

Let a change be proposed at revision *P*, enacted later, and acknowledged at time *T*. Let node N answer for its key after *T*. If N asks the catalog for that answer,
it sees the change, by (2) below. So let it answer from its cache, under the lease of a heartbeat *h*.

1. N read its clock before it made *h*, and uses 95% of a lease from then. Its clock is at most 5% slower than any other. So less than a lease has passed
   since *h* was made, by anyone's clock. No delay on the way can stretch that.
2. N took the answer only because it shows N's process and *h*'s number under N's address. Numbers are never reused. So the transaction that read it ran
   after *h* was made and written. The view is as of that transaction, and has N as up.
3. If the view is from *P* or later, it has the change, or the proposal, which sends N to the catalog. A suspended proposal does not, but is enacted
   only after it has been resumed, and we take that revision for *P*.
4. Otherwise *h* was written before *P*. Nobody enacts before one of these holds for N:
   - **N confirmed the warning,** itself and not through a delegate. It keeps that until a view from *P* or later takes its place, and meanwhile asks the catalog.
   - **A heartbeat of N, stamped after *P*, says that it has seen *P*.** Then N's view is that new.
   - **N's last heartbeat, by a read after *P*, is a lease old,** or **a lease has passed since *P*.** *h* is no younger, against (1). The writer knows the age from
     its own heartbeats: whatever has a stamp up to the revision that one of them brought was written before that came back.
   - **N is marked down.** That is a compare-and-swap on a heartbeat which is a lease old, or waives the lease. A later heartbeat finds N down, against (2),
     until a later map has it up. If that map is from before *P*, the writer goes by it.

A delegate appears nowhere in this. It can delay a heartbeat, lose it, deliver it twice or late, or repeat an old answer. A late one that wins its
compare-and-swap makes N look younger than it is, so others wait longer. What it could do wrong is to call *another* catalog, which `errand.rs` rules out, or to patch a view wrongly,
which the ledger, the checksums and the lineage catch as they would in a read one.

A bystander gets no second notice. An ordinary node treats a change that it was warned of as unacknowledged, and lists the *other* names from its cache. A bystander may not,
so it asks the catalog for any list until a heartbeat has brought the change. The warning has rule 3's mark, taken when four voters had the proposal, and a proposal is never withdrawn.

## The check

`simulation/delegates.rs` pauses, kills and cuts off delegates, and gives members late and repeated answers and no notices. In every simulation the nodes' clocks run at 0.951, 1 and 1.04.
At the instant of each acknowledgement it looks into every node's cache. The first five rows are of 40 seeds; the others are single tests.

| Planted bug | Caught by |
|---|---|
| The lease counts from the answer | 16 seeds |
| An answer need not show this heartbeat's number | 2 seeds |
| No allowance for drift | 11 seeds |
| A bystander lists names from its cache | 40 seeds |
| A writer takes a heartbeat for lapsed 1.5 s early | 18 seeds |
| A patch need not have the catalog's count of keys | `the_ledger_is_added_up` |
| Nobody stands in | `members_keep_their_leases_when_two_delegates_fail` |
| Every node calls the voters | `crowds`: 300 nodes do not form in 30 s |
| An overdue member goes on down its list, to etcd itself | `voters_that_were_paused_for_a_minute_get_no_storm`: the write fails |

The simulation's voters are one queue that pays 100 ms for a handshake and 8 for a call, also if the caller has left. Nodes pay nothing, and `etcd/catalog.rs` is not in it.

## Measured

Simulated minutes, one run each, with 200 kB of state. A thousand founders make 64 groups, so there are 69 clients, and not the 42 that full groups would give.

| | Clients | Calls | From the voters | From the delegates |
|---|--:|--:|--:|--:|
| 1,000 nodes, calm | 69 | 2,800 | 20.6 MB | 24.7 MB |
| … with two losses | 69 | 2,948 | 21.3 MB | 25.3 MB |
| 300 nodes, calm | 21 | 899 | 7.6 MB | 7.4 MB |
| … with two losses | 21 | 933 | 7.8 MB | 7.5 MB |
| … and the map sent whole | 21 | 935 | 9.0 MB | 24.1 MB |

The calm bytes are nearly all heartbeats, read back by their senders and read by the controller. Version 0.3 sent half as many, with a seventh of the heartbeats.

At 1,000 simulated nodes a write waited 5.9 to 8.2 s when two had just stopped, the controller or its own delegate among them. All held leases 21 s after a power cut,
and 13 s after the voters' minute of pause. Sixteen commits at once on one node cost each of 60 nodes 4.6 messages, and 19.5 without shared rounds.

With real etcds at 9% of a core, 80 nodes that had one voter after 60 s all served after 56, with 6 sockets at the first etcd in place of 276. After a minute's pause, 40 nodes
took a write and were whole in 11 s. Both runs had the new links too, but not the ordered founding.

On one busy machine, 240 real nodes formed in 18 s. A one-row insert took 203 ms, and cost the median node 1.4 ms of processor time, where b3086fd took 30. That
includes the gain from manifests as trees. After two losses nothing was refused, and the longest write took 6.6 s. With voters among the lost, a write
[still waits for their successors](bugs/writes_wait_for_successors_of_paused_voters.md).

## Options

| | |
|---|---|
| The delegate calls on its members | It must know them, and be the only one. We let members call, and tell them when to come next, so that any node can serve anyone. |
| Commits go to etcd themselves | In time every coordinator would be a client. One hop more was cheaper. Only a transaction with a deadline goes there, since a paused delegate could not keep it. |
| Nodes without a map are sorted into cohorts | Drafted and dropped. They have a link to a voter's node anyway, which batches for them as any delegate does. It must send each the map once, 120 MB in all at 1,000 nodes. |
| A log of changes in the catalog | It would keep removed secrets, and needs trimming. etcd's filter by revision, with its count of keys, needs neither. But etcd still passes over the whole state for it. |
| Patches of the map by field | Every new field would need one. Patches of bytes are checked by the record's own checksum. |
| Incarnations in the map | Each restart would change the map, under which surplus copies are confirmed. They are one key of the state. |
| One notice for everyone | A reader would need the catalog after each write, also during an election. So nodes with readers still get the second. |
| One node runs all coordinators' rounds | Not built. Rounds are shared only among one node's commits. A round takes milliseconds, so it would gain from some tens of commits a second. |

## Wrong guesses

- *A patched view shows what a read one does.* It does not show damage to a key that has not changed. A writer found such damage and gave up, but its proposal was in the catalog,
  and another node enacted it. Now nobody enacts without having read the state whole, and a delegate reads it whole a minute after a change.
- *Voters may tend every proposal that they see.* Each warns all nodes again, so a write that waited for a lease cost over ten rounds. They now leave it to a writer whose heartbeats go on.
- *No write waits for a node that has left.* That test had passed by the phase of the heartbeats. A node that leaves now has its group fetch the map.

## What stays

A commit reads the whole state twice, on its coordinator. A node that finds the state changed checks all of it, though it has been sent only the change.
On an operator's etcd a node has no one to ask at first, so all call it once when they start.
