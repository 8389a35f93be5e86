# access-4: a withdrawn key acted through a request whose body came late

2027-01-10 · security · current

**Who found it.** A model that read the promises about keys.

**How it showed.** The head of an operator's request was sent, `token.secret` was replaced, and the body came ten seconds later. The request was carried out.

**The cause.** The token was judged when the head had come. After the body only the ban was looked at, and not for `POST /v1/issuers`.

**The fix.** `read_body`, through which every body passes, reviews the grant once the body is whole. If the key, the expiry or a ban has ended it, the token is judged anew, so the refusal is the usual one. The retries of a call without an id use the same review.

**The cost.** One copy of the grant for each HTTP request with a body. No signature is checked again unless the keys have changed. It was not timed.

**The test.** `late_operator_passes_a_new_secret` on real nodes, which failed at b59f42ed.
