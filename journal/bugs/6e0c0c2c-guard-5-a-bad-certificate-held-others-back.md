# guard-5 (also field-17): a bad `public.pem` kept a leaked certificate good

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `guard_bad_public_certificate_keeps_old_authority`: after the three rounds, the peer port still took the leaked certificate.

**Cause.** The five files of TLS were taken together or not at all.

**Fix.** The authorities, the node's certificate and the public one are each replaced by themselves. A new `ca.pem` is taken even if it has not signed the node's own certificate, since that is a withdrawal.

**Tests.** `no_bad_certificate_keeps_an_old_authority_or_another_certificate_in_force`, which failed before. An older test demanded that a bad `node.pem` hold a good `public.pem` back, and now changes only `node.*`.

**Cost.** A wrong `ca.pem` now keeps the node from opening new links until it is mended. `status` names it. The files are parsed every second, and not only compared.
