# Accepted work goes on

Six bugs had one shape: work waited for something that another held and could not use. The options below were weighed by reading, and only the chosen ones were built.

## A node that cannot refresh

A [full](bugs/one_full_disk_stops_schedules_in_silence.md) or [stalled](bugs/stalled_disk_stops_its_nodes_schedules.md) disk stopped its node's schedules.
Heartbeats could have told of room, but memory, or a lake that one node cannot reach, would each need another flag. So no cause is named: the other
holders of a name's shard watch it too, and do what has stayed due.

## A store that is slow

A [backup](bugs/slow_backup_holds_up_loads.md) held the permits of loads. A queue of its own would have left loads and scans of lakes to do the same.
To count a store as a slow client would also have taken the statement out of the budgets of memory, and healthy loads wait for a store all the time.
So a permit is overdue once its statement has waited for a second, and four times as long as it has computed. At first nothing bounded such permits, [which was wrong](bugs/stalled_store_lets_all_waiting_loads_in.md).

The [turns of schedules](bugs/lake_outage_stops_all_scheduled_refreshes.md) cannot go by that, since the node that waits may not be the one that has the turn. They go by bucket.

## A share of the cores

[Niceness](bugs/capture_starves_beside_a_few_analysts.md) cannot be taken back, so a starved thread cannot be helped, and only the others can be held up.
A pause at the permits misses everyday scenarios and long jobs. So threads pause at their checkpoints, by the watchdog's measurements (`scheduler/src/shares.rs`).
The former pause was 200 ms of each second, at the same time on all nodes. This one is 10 ms at a time.

On one core, a capture of 1.7 s had not ended after ten times that beside six analysts. It now ends after 11.5 s of the node's time beside scans, and 13.3 s beside everyday scenarios (one run, on a busy machine).
