# A link opens another capture if the tab had another user

State: mended
Class: wrong
Found by: CI, once, in `test_a_link_outlasts_signing_in_and_has_no_password`

**How it showed.** One user signed out, and another followed a link in the same tab and signed in. The page showed the first capture of his list, and not the link's.

**Cause.** Signing out emptied the tab's storage and began to reload the page. An answer that came before the new page did wrote the first user's name back. At the next sign-in the tab saw another
user, and dropped all that it kept, the link too. A tab whose user's password had been refused lost a link in the same way, with no race.

**Fix.** A page that has begun to start again keeps nothing. A link is held until the server has answered somebody, and is followed anew if that is another user.

**Test.** `workbench_off_loopback.py`: one holds an answer back until the page is left, and one changes the user under a link. The test that failed is as it was.

**Cost.** None.
