# Whoever signed in next on a tab saw the last user's drafts, and her new password

State: mended
Class: security
Found by: a tester (a model) of the workbench

**How it showed.** She changed her password in the editor, which brought up the sign-in form. Another user signed in, and had her statement.

**Cause.** Only **Sign out** emptied what the tab keeps.

**Fix.** The tab notes whose work it keeps. The first answer for another user empties it and loads the page again (`keepTabFor`). A tester of that found that a sign-in which
fails for another cause than its password brought her page back, so a refusal also drops the catalog.

**Test.** `clients/workbench_https.py`.

**Cost.** None.
