# A catalog's bearer token, which is all that it takes to sign in, follows a redirect to another path of the host, as behind a shared gateway

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** /catalog answers 302 with /other-tenant. That gets `Authorization: Bearer …`, which it does not when a statement names it.

**Cause.** crates/lake/src/rest_catalog/mod.rs, `client`, follows redirects, and reqwest keeps `Authorization` while host and port stay. Mended once the token
stays at home, whether the redirect is then followed or refused. The server is this script's own, and the token is made up.

**Fix.** No HTTP client follows a redirect by itself. [A read is sent on without credentials](../redirects.md), and a write not at all.

**Test.** `real_stores::a_redirect_gets_no_credentials_and_no_write` in `session`, and `bugs/mended/catalogs_redirect_passes_the_bearer_token_on.py`.

**Cost.** A listed catalog that redirects must be named by the address that it leads to.
