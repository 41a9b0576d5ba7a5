# A statement that was stopped during a shuffle ran on, unseen, on every node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Half a minute after `57014`, three nodes were still computing for it.

**Cause.** The senders ran on accounts of their own, and the library's cache of plans kept them from being dropped.

**Fix.** Both ends of an exchange run on the statement's account, and a node's senders end with its receiver
(`dataflow/src/attempts.rs`). That covers loads from several files too.

**Test.** `governing::a_timeout_frees_the_senders_of_a_shuffle`.

**Cost.** An exchange's request has one more field, which 0.2 ignores.
