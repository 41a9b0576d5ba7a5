# COPY … TO says `COPY 400000`, though S3 has answered that it could not put the file together

State: open
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** There is no file, and its parts are left. S3's CompleteMultipartUpload may send 200 first, and an <Error> in the body. Its InvalidPart error
names the part's <ETag>, and any body that has an <ETag> is taken for success. With OVERWRITE, yesterday's file stays and passes for today's. The stand-in here
joins those two documented facts.

**Cause.** crates/lake/src/files/bucket.rs, `Strict`, checks a listing's body and not this one; `object_store` decodes it without looking at its root.

**Fix.** None yet.

**Test.** `bugs/long/lost/export_is_acknowledged_though_s3_has_refused_it.py`, which is expected to fail.
