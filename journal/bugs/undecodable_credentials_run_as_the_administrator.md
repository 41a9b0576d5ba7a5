# On loopback, an HTTP request whose credentials cannot be decoded runs as the administrator

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** An analyst's `DELETE` succeeded as `whatif` if her password came in Latin-1, or the scheme was written `basic`.

**Cause.** `credentials` gave the same for no header and for one that it did not understand.

**Fix.** A header that cannot be read gets 401. The scheme may have any case, and what is not UTF-8 is read as Latin-1.

**Test.** `http::a_request_with_credentials_is_never_the_administrators_by_default`.

**Cost.** A proxy on loopback that passes on a `Bearer` header must now remove it.
