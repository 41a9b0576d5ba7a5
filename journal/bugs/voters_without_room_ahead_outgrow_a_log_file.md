# Voters that hold no room ahead all exit, if their disks fill just as a file of their logs ends

State: open
Class: faults
Found by: not recorded

**How it showed.** As [on other disks before](voters_all_outgrow_a_log_file_at_once.md), on three that were nearly full from the start.

**Cause.** The 77 MB that prevent it are not taken on a disk of under 1.5 GiB, nor with under 208 MiB free, nor with 8 GiB or more.

**Fix.** In part. The bound was 320 MiB, and disks that begin with 370 MiB now pass the script. With 300 MiB, of which a new voter takes 128, all three voters still exit. On the first two kinds of disk that room would come out of what the ballast and a voter's start need. The last kind has no
ballast either, so a program that takes 8 GiB in a second stops its catalog [in any case](reads_stop_while_every_disk_stays_full.md).
It takes three full disks, which is past two faults, and the voters return on their own logs as soon as there is room.

**Test.** `bugs/long/faults/voters_without_room_ahead_outgrow_a_log_file.py`. For the part that is mended, `bugs/timed/voters_on_short_disks_hold_room_ahead.py`.

**Cost.** None.
