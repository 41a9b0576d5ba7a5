# A LIMIT in a subquery took the wrong rows of a sorted capture

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SELECT * FROM (SELECT * FROM league LIMIT 3) top` gave the least keys, not the top three.

**Cause.** The binder saw a capture as a plain scan, without an order to inherit.

**Fix.** The scan of a sorted capture has its sort keys as hidden columns, and is bound as a sorted subquery. Splicing hands on the keys of the plan that answers, so conditions are still pushed into it, and it is sorted once. A second reader found the same of a question in `FROM`, whose rows are now numbered as they come.

**Test.** `golden/order_of_a_capture.slt`.

**Cost.** A `SELECT` that filters or joins a sorted capture now sorts its result, as one over a view does.
