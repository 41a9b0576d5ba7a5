# After `40003`, a transaction's writes to temporary tables were undone while its others took effect

State: mended
Class: wrong
Found by: a tester of the clients

**How it showed.** A transaction moved rows from a temporary table to a lasting one, got `40003`, and took effect. The
session went on, and saw the rows in both.

**Cause.** The temporary changes were dropped at any error of the commit, even one that leaves its outcome unknown.

**Fix.** Such a session ends with `57P01` at its next statement, as does one that has lost its temporary tables.

**Test.** `writes::a_session_ends_if_a_change_of_its_temporary_tables_is_in_doubt`.

**Cost.** The client has to connect again and make its temporary tables anew, even if the commit turns out to have failed.
