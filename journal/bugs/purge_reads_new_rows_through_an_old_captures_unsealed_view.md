# After the upgrade, PURGE runs a doubted capture's unsealed text over today's rows, and lifts the doubt

State: mended
Class: security
Found by: a tester of the seals (a model)

**How it showed.** So it shows rows that its view hides, even new ones. A capture of 0.6 has an outer column in place of its view's whole row, and the migration
doubts it. A hidden row is inserted, and another is purged. The capture now shows the new hidden row, and its reason is NULL. ALTER CAPTURE … ALLOW lifts the
doubt too, and keeps the wrong rows. Control: a twin that gets REFRESH CAPTURE first.

**Cause.** both bind Origin::over_tables again, which has no seals, and store the result without doubts. Only the migration asks may_lack_a_seal
(migrate/src/v4.rs).

**Fix.** A purge, a schedule and `ALTER CAPTURE … ALLOW` do not bind such a text again, and ask for `REFRESH CAPTURE`. The old text does not tell where its
views began, and only the owner may turn a capture to today's.

**Test.** `bugs/upgrades/purge_reads_new_rows_through_an_old_captures_unsealed_view.py`.

**Cost.** Until that refresh, `PURGE` of its tables gives `WI004`.
