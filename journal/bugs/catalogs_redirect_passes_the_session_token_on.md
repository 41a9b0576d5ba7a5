# A listed SigV4 catalog that redirects has the node's AWS session token sent to a host that the credentials file does not list

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The catalog answers 307. The other server gets `x-amz-security-token` with each request, and its answer is believed.

**Cause.** crates/lake/src/rest_catalog/mod.rs, `client`, follows redirects, and reqwest strips only `Authorization` when the host changes. Mended once the
token stays at home, whether the redirect is then followed or refused. Both servers are this script's own, and the keys are made up.

**Fix.** No HTTP client follows a redirect by itself. [A read is sent on without credentials](../redirects.md), and a write not at all.

**Test.** `real_stores::a_redirect_gets_no_credentials_and_no_write` in `session`, and `bugs/mended/catalogs_redirect_passes_the_session_token_on.py`.

**Cost.** A listed catalog that redirects must be named by the address that it leads to.
