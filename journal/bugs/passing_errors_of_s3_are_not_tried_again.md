# S3's own passing errors, 400 RequestTimeout and 409 OperationAborted, end an export or a backup at the first or second try

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** S3 gives RequestTimeout to an upload that has stalled, and AWS's clients repeat both errors. Here two of them in a row fail the statement: an
export gets 40003, or 58000 with "already exists". Two of a proxy's 502 do no harm.

**Cause.** crates/lake/src/files/requests.rs, `Patient`, and `object_store` go by the status alone, and never by the <Code>.

**Fix.** None yet.

**Test.** `bugs/long/faults/passing_errors_of_s3_are_not_tried_again.py`, which is expected to fail.
