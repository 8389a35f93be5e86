# dev-1: any web page was an operator of an insecure node

2027-01-02 · security · current

**How it showed.** `access_dev_answers_any_page`: a request with another site's `Origin` and `Host` got 200, and `*` let that site read it.

**Cause.** Every node allowed any origin, since tokens are not cookies. But an insecure node needs no token.

**Fix.** An insecure node refuses a request, a WebSocket's too, whose `Origin` is not this machine, its own host or one of `--allow-sites` (`node/src/http/sites.rs`). `null` is refused,
since any site can get it from a sandboxed frame. A `GET` after DNS rebinding has no `Origin`, so on a connection from this machine a `Host` with a dot must be known too. The demo's buttons had the same hole.

**Tests.** `interface::an_insecure_node_answers_no_page_of_another_site`, and a table of cases in `sites.rs`.

**Cost.** A page that is opened as a file, a tunnel, or a dashboard under another node's public name needs a local server or the flag.

**What remains.** From other machines `Host` is not checked, since a node can't know its names. So after rebinding, a page can still read, but not change, an insecure node that listens on a network.

## A second opinion

The Chromium tests of the TypeScript client and of the dashboard pass, with the demo's buttons and the auction's two windows. Reading found no way in for another site beyond what remains above.
