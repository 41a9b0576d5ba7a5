# After a pause of its node, a session's temporary tables lose their rows, and so do later ones

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** After 12 s of `SIGSTOP` reads got `WI002`, and new rows were acknowledged and then collected.

**Cause.** The controller fails a silent node's writes, the temporary tables' one among them, and nobody told the
session.

**Fix.** Before each statement and each implicit commit, the session looks its write up in the node's view. If that has
been given up, the session ends with `57P01` and the reason. The write cannot be kept instead: a silent node cannot be
told from a dead one, whose files must go.

**Test.** `bugs/mended/clusters/temporary_tables_lost_after_pause.py`.

**Cost.** Such a session must connect again.
