# Real object stores

**The problem.** `object_store`'s defaults suit one region, a quick link and a bucket without Object Lock. Five scripts on a stand-in showed where they end.
Each fix is a layer between that library and the network (`lake/src/files/requests.rs`), so `COPY`, backups and lakes all have it. Only the options in bold were built.

| Script | Before | After |
|---|---|---|
| [30 s of status 500 during a load](bugs/seconds_of_s3_errors_fail_a_load.md) | an error after 8 s | loaded after 31 s |
| [46 MB over 8 Mbit/s](bugs/upload_to_s3_fails_on_a_slow_link.md) | an error after 181 s | written in 46 s |
| [A last part that is refused](bugs/failed_upload_leaves_its_parts_on_s3.md) | 30 MiB left | none |
| [A second region](bugs/bucket_in_a_second_region_cannot_be_used.md), [Object Lock](bugs/bucket_with_object_lock_takes_no_backup.md) | refused | backed up |

Each is one run of a development build against the last one before it, on a busy machine.

## Status 500

| Option | Why not, or why |
|---|---|
| Give the library more tries | They also cover a closed port, which would then take three minutes to report. |
| Wait out every 5xx | A node behind a broken proxy would hold a backup up, where it now leaves its shards to another. |
| **Wait out 500 as we do 503** | S3 asks for both to be repeated. |

The library tells of its own repeats, by which we know a write's outcome to be unknown. It cannot see ours. So "500, then 403" would have read as "nothing was written", though the
first request may have been carried out. The refusal is now passed on as a 500. We first spared 503, which from S3 means that nothing was done. But a proxy gives it for a lost reply too.

## A slow link

| Option | Why not, or why |
|---|---|
| Time out on no progress | The library's request body cannot be watched. |
| Double the time after each timeout | It sends each part several times, and the library's three minutes end it at about 3 Mbit/s. |
| A longer time for all requests | A silent store would keep a listing for minutes too. |
| **Time by the body's size** | The HTTP client sets `TCP_USER_TIMEOUT` to 30 s, so Linux already watches progress. An export, one of whose parts the store stopped reading, ended well after 31 s. |

## A second region

`resolve_bucket_region` asks AWS's own host whatever the endpoint, and would cost every bucket a request. Making a new client after a refusal needs a retry around every
use, streams included. **Signing the refused request again** needs neither. Only a host under `amazonaws.com` is changed, so a store's answer cannot send credentials elsewhere.

## Object Lock

| Option | Why not, or why |
|---|---|
| The library's SHA-256 checksum, always | It is one line, and costs nothing. But a store that lacks those headers may work today, and we can try few of them. |
| `Content-MD5`, always | It is another pass over every byte, for all users. |
| **`Content-MD5`, once a bucket has refused a `PUT`** | No request changes that is taken today. |

## Against a real server

SeaweedFS 4.18 has no regions. So it was put behind a proxy that demands another region and `Content-MD5`, with a bucket under Object Lock. It took the signatures that we had
made again, through an export of four parts, a load, two backups and a restore, and refused one that the proxy had spoilt. That took one 301, and a 400 for each of the first four parts.
AWS itself was not tried.
