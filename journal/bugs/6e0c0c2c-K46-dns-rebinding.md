# K46: a web page could read an insecure node after DNS rebinding

2027-01-09 · security · current

**Who found it.** A model that read the code and the journal.

**How it showed.** A `GET` to a page's own site has no `Origin`, and `Host` was checked only for requests from the node's own machine.

**Cause.** Programs on other machines dial a node by names that it can't know.

**Fix.** `Host` is checked for browsers too. A browser always sends `Accept-Language`. Node.js does as well, but with `Sec-Fetch-Mode` and no `Sec-Fetch-Site`, which no page can bring about.

**Rejected.** Checking `Host` for everyone would refuse every program that dials a development cluster by a name with a dot.

**Tests.** `a_browser_on_another_machine_reads_nothing_under_a_strangers_name` in the node. It was not tried with a real browser.

**Cost.** A browser that opens an insecure node's dashboard by a name with a dot needs that name in `--allow-sites`.
