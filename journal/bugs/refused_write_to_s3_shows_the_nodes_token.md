# A write that S3 refused showed the node's session token

State: mended
Class: security
Found by: a tester (a model)

**How it showed.** The error of a `COPY … TO` had the store's whole answer. For `SignatureDoesNotMatch` that is the key's id and the request, with a token that is still valid.

**Cause.** Only the errors of reads were cut after the store's message.

**Fix.** The answer is cut where it arrives, before the library sees it (`lake/src/files/refusal.rs`). That keeps its code and its message, and never the token, for reads, writes, backups and the library's own log alike.

**Test.** `a_refused_write_does_not_repeat_the_nodes_token` in `session/tests/it/copy_s3.rs`, and the test in that file of `lake`.

**Cost.** None.
