# A message of many empty results took a node far past its memory

State: mended
Class: crash
Found by: a tester of the clients

**How it showed.** `TABLE w;` 20,000 times, on an empty table of 1,500 columns, took a node of 512 MiB to 2.4 GiB, over the
wire or over HTTP.

**Cause.** The output was sent, and HTTP's limit was checked, only after a row. The descriptions of columns piled up on no
account.

**Fix.** A full output is also sent before a result's first row, where the statement can still be stopped. Over HTTP, columns
count towards the 32 MiB.

**Test.** `protocol::results_without_rows_are_sent_before_their_message_ends` and
`http::the_columns_of_empty_results_count_towards_the_limit`.

**Cost.** None.
