# link-1: a call by name was forbidden to the context's new owner

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A rule over `caller.target()` lets only a boat's owner sail it. A player looked at `boat:NAME`, bought it, and got `forbidden` for each later call by name, in TypeScript, Python and C# (P156).

**Cause.** The session sends to the path that it remembers, and looks the name up again only after a rejection. An `allow` rule gives an error. That error says nothing about an earlier copy, so a fix must not send a call anew that is in doubt.

**Fix.** Not fixed yet.

**Tests.** `link_name_is_forbidden_to_its_new_owner`, expected to fail.
