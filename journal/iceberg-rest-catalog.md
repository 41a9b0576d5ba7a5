# Asking Iceberg's REST catalog

**The problem.** [A folder cannot show](iceberg-current-metadata.md) which metadata a catalog has committed. So users had to name a file, whose capture never turns stale, or accept a guess.

Only the chosen designs were built. The others fell to argument.

## The client

| Option | Why not, or why |
|---|---|
| `iceberg-catalog-rest` 0.11 | It neither renews a token nor signs by SigV4. |
| Take the metadata from the catalog's answer | It saves two requests to the store. But the file has a decoder that allows for PyIceberg's defaults, and the store must be reachable anyway. |
| **Two `GET`s through `object_store`'s client and signer** | No new dependency. The answer is a path, and from there the table is one that was attached by its metadata file. |

The warehouse's prefix is asked for each time too. A remembered one would save a request, but could lead to a former warehouse of the same name, and so to an old snapshot.

## Who gets the credentials

A statement names the address, and an administrator of the database need not be trusted with the node's secrets.

| Option | Why not, or why |
|---|---|
| Variables, as for S3 | `CATALOG 'https://mine'` would be sent the secret. With an address among them they serve one catalog, and a new secret takes a restart. |
| Refuse an address that is not listed | It is safe, but a catalog that needs no credentials would need a file. |
| **A file of addresses, matched whole; any other is asked without credentials** | A prefix would also match `/api/../other` and `/apix`. |

Four more ways out were closed. The catalog's `uri` property is ignored. A prefix that leaves `/v1/` is refused. The request for a token has a streamed body, which the
client cannot repeat after a 307. And errors have only the status: AWS's refusal of a signature quotes the session token, and the JSON decoder's errors quote the file.

**What stayed until 0.7**, which [has a client of its own](redirects.md). `object_store` cannot be told not to follow redirects. It drops `Authorization` when the host or port changes, but not `x-amz-security-token`. So a listed catalog
that redirects passes that token on, which is of no use without the secret key.

## Tokens that expire

Renewing by `expires_in` needs a clock, and a way to renew after a refusal all the same, for a token that is revoked. So there is only the latter: after 401, 403 or 419 the
token is replaced, once. It costs a refused request in each token's life, and a new token for each statement that is rightly refused.

## Against a real server

`make seaweedfs`: SeaweedFS 4.18, PyIceberg 0.12, three nodes, `REFRESH EVERY '1 second'`. One capture's table is signed for by SigV4, and another's goes through a stand-in for OAuth.
Each answer was held to PyIceberg's scan, on every node. These are from one run of a development build, on a busy machine.

| Both captures | After, s |
|---|--:|
| follow an append | 0.9 |
| follow a delete | 1.2 |
| follow an append, once all tokens have expired | 0.9 |
| show `refresh_error`, once the catalog is killed | 6.5 |
| follow a delete and an append, once it is back | 0.8 |

Three wrong guesses. SeaweedFS 4.18 has no endpoint for tokens, hence the stand-in. It answers a request with no signature, unless its default policy is `Deny`: the first
set-up would have passed with any signer, and the script now has that control. Under that policy it refused PyIceberg's own signed `POST`, so the writer has a catalog process of its own.

The tests that always run have a stand-in for the whole catalog. There botocore checks the signature, over an escaped ARN in the path and the query, as S3 Tables has them.
