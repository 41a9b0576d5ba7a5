# COPY … TO says `COPY 400000`, though S3 has answered that it could not put the file together

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** There is no file, and its parts are left. S3's CompleteMultipartUpload may send 200 first, and an <Error> in the body. Its InvalidPart error
names the part's <ETag>, and any body that has an <ETag> is taken for success. With OVERWRITE, yesterday's file stays and passes for today's. The stand-in here
joins those two documented facts.

**Cause.** crates/lake/src/files/bucket.rs, `Strict`, checks a listing's body and not this one; `object_store` decodes it without looking at its root.

**Fix.** [The root of every answer is read](../redirects.md#errors-under-200), unless it is an object's content. An `<Error>` gets the status of a refusal.
Backups and listings go through the same layer.

**Test.** `real_stores::an_error_that_comes_with_200_is_no_success` in `session`, at each step of an upload, and `only_a_documents_root_makes_it_a_refusal` in
`lake`.

**Cost.** None.
