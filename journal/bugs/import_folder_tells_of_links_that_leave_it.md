# Errors told the names behind a link that leaves an `--import-folder`, and a link could be swapped after the check

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** Seen in errors, and by reading.

**Cause.** The listing followed every link, and only the files were checked, by their paths and before they were opened.

**Fix.** A link is checked before it is followed, and what was really opened is compared with what was checked.

**Test.** `copy_files::no_error_tells_what_is_behind_a_link_that_leaves_the_allowed_folders`. The swap is a race, and
has no test.

**Cost.** None.
