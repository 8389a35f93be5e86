# link-1: a call by name was `forbidden` for good after a change of owner

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A player looked at `boat:NAME`, bought it, and could never sail it by name.

**Cause.** The session sent the call to the path that it remembered, where the rule refused it. It forgot a path only at a rejection.

**Fix.** It forgets the path at the error `forbidden` too. It looks the name up and sends the call anew only if that was its only copy, since the error says nothing of an earlier one.

**Tests.** "a name is looked up again if a rule refuses its old path, unless an earlier copy may have been applied" in the clients' common suite; `link_name_is_forbidden_to_its_new_owner` on real nodes.

**Cost.** A call that is truly forbidden costs one more search.
