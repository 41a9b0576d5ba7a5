# Three clients that each send one short plain query after another keep a capture of a few seconds from ever ending

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** It gets no processor time at all. Nobody is refused, and the queries take some tenths of a second. The capture's `cpu_ms` stands still until
they stop.

**Cause.** a plain query over 50,000 rows takes its permits in the bulk pool, where Account::rank_in_bulk (scheduler/src/line.rs) tells work apart only by the
time that it has had. So each short query ranks as a "small write", and Queue::next_to_run (queue.rs) serves ranks strictly, without ageing. The quarter
(shares.rs) is only for threads that run, and a job without a permit has none.

**Fix.** None yet.

**Test.** `bugs/long/faults/short_queries_starve_a_capture_for_ever.py`, which is expected to fail.
