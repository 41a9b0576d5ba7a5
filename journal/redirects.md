# Redirects, and errors that come with 200

**The problem.** `object_store` builds its own HTTP client, which follows redirects. That drops `Authorization` only when the host or port changes, and never `x-amz-security-token`.
So [a session token](bugs/catalogs_redirect_passes_the_session_token_on.md) and [a bearer token](bugs/catalogs_redirect_passes_the_bearer_token_on.md) went where the operator had not listed them. We had known of the first, and called it harmless.
Reading the client showed a third case: after 303 it repeats a `PUT` as a `GET`, whose 200 then passed for the write's.

| Option | Why, or why not |
|---|---|
| Give each request a streamed body, as the request for a token had | It stops only 307 and 308. |
| Look at the response's address afterwards | The token has gone by then. |
| Build the client ourselves, and refuse every redirect | An open catalog behind a redirect to `https://` works in 0.6, and has nothing to leak. |
| **Build it ourselves, and follow a read with only the headers that say what is asked for** | Chosen (`lake/src/files/network.rs`). A list of the headers to keep cannot forget a credential, as the library's list of those to drop did. |

**It costs** 50 lines that turn the library's options into a client, as the library does in private, and must follow it when it gains one. A listed catalog that redirects within its own address is now asked there without its token.

## Errors under 200

S3 sends 200 before it puts a large file together. The library looks in that body only for two words, and otherwise [takes whatever has an `<ETag>`](bugs/export_is_acknowledged_though_s3_has_refused_it.md).
A check of that one request would have done for the script. Instead one layer reads the root of every answer that is not an object's content, and gives an `<Error>` the status that it would have had.
It lies below the layer that waits out a busy store, so `SlowDown` under 200 is waited out as under 503, and the doubt about a repeated write is kept.
The check of listings had the same hole: it looked for the word `ListBucket`, which a refusal of `s3:ListBucket` has too.
