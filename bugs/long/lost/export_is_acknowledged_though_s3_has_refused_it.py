"""COPY … TO says `COPY 400000`, though S3 has answered that it could not put the file together. There is no file, and its parts are left.

Promise: 84 and 151. COPY TO writes a whole file or none, and a failed upload has its parts dropped.
What happens: S3's CompleteMultipartUpload may send 200 first, and an <Error> in the body. Its InvalidPart error names the part's <ETag>, and any
body that has an <ETag> is taken for success. With OVERWRITE, yesterday's file stays and passes for today's. The stand-in here joins those two documented facts.
Cause: crates/lake/src/files/bucket.rs, `Strict`, checks a listing's body and not this one; `object_store` decodes it without looking at its root.
"""

import time
import lab
import s3

ERROR = (
    "<?xml version='1.0' encoding='UTF-8'?>\n<Error><Code>InvalidPart</Code><Message>One or more of the specified parts could not be found.</Message>"
    "<UploadId>{}</UploadId><PartNumber>1</PartNumber><ETag>0</ETag><RequestId>1</RequestId></Error>"
)
store = s3.Store({"calls.csv": "yesterday"})

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE calls AS SELECT i, md5(i::text) FROM generate_series(1, 400000) i")

    def is_truthful(status):
        store.before = lambda request: (
            request.command == "POST"
            and "uploadId" in request.query
            and request.answer(status, ERROR.format(request.query["uploadId"]).encode())
        )
        outcome = lab.run(sql, "COPY calls TO 's3://lake/calls.csv' (FORMAT csv, OVERWRITE)")
        time.sleep(1)
        print(
            f"InvalidPart under {status}: {outcome[:60]}; the file has {store.objects['calls.csv'][0][:20]}; uploads left open: {len(store.parts)}"
        )
        return lab.failed(outcome)

    assert is_truthful(400), "the control fails"
    shows = not is_truthful(200)
lab.verdict(shows, "an export that was not written is acknowledged")
