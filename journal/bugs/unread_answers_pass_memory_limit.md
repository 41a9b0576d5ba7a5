# Very many answers that nobody read took a node far past its memory

State: mended
Class: crash
Found by: a second reader

**How it showed.** A second reader took a node of 768 MiB to 2,000 with 1,200 half-read cursors, or with 450 unread answers over
HTTP, and to 1,300 with unread long rows. A hundred unfinished HTTP requests kept long statements out.

**Cause.** The node stopped one statement at each look, and cursors were opened faster than that once their permits no longer
bounded them. An HTTP body, and the unsent row of a statement that had failed, were on no account.

**Fix.** Each look stops as many as it takes. A long HTTP body waits for its client as a cursor's rows do. An unsent row counts as
its session's, and where there is no room for it a stalled client is given up. An unfinished request gives way, as an unfinished
message does.

**Test.** `waiting::any_number_of_unread_results_stay_within_the_limit`,
`http::clients_that_stall_keep_neither_room_nor_memory_from_others`.

**Cost.** Such a client's connection ends without an error message.
