# mark-1: A member that was left out took the next build's default

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** An empty list of weapons was stored by leaving it out. The next build gave new heroes a sword, passed the deploy check, and read that list as `["sword"]`.

**Cause.** No record said that a missing member stands for a stored value, and the comparison looked at no defaults.

**Fix.** A member records why it may be missing, and a build must read an omitted one as what it was. Two siblings are refused too: a new default for a member that an earlier build lacked, and an omission that an old node would read as its own default. See [the decision](../decisions/what-the-deploy-check-lets-in.md).

**Tests.** `let_in_builds::a_member_that_was_left_out_is_read_as_what_it_was` in the `api` tests, and the check `omitted_member_keeps_its_value_under_a_new_default`. The three tests after the first have the siblings.

**Cost.** An application with `skip_serializing_if`, or with an enum as the key of a map, gets a new schema id.
