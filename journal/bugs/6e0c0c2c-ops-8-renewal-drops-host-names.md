# ops-8: renewing the certificate dropped its host names

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `ops_renewal_drops_host_names`: after `loom keys --renew --host NEW`, clients could not connect by the old name.

**Cause.** The command did not read the old certificate.

**Fix.** It keeps that one's names and addresses. To drop some, remove `node.pem` first. A damaged one is an error, and is left as it is.

**Tests.** `folder::a_renewal_keeps_the_earlier_hosts`.

**Cost.** None.
