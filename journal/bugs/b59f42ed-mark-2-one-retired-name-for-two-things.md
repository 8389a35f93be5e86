# mark-2: A name in `retired` also retired all else of that name

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A build retired the field `bonus`, and renamed an argument of the method `bonus` without saying so. A pending timer paid 0 of 100 coins.

**Cause.** `retired` was one set of strings, which fields, kinds, methods and feeds all read.

**Fix.** The check refuses a plain name that would give up things of two sorts, and `field:`, `kind:`, `method:` and `feed:` tell them apart. Only the root retires a feed. A name no longer excuses a second change of its argument because the version has risen, or another argument is retired. See [the decision](../decisions/what-the-deploy-check-lets-in.md).

**Tests.** `let_in_builds::a_name_retires_one_thing` in the `api` tests, and the check `retiring_a_field_spares_the_method_of_its_name`. The two tests after it and `changed_feeds::a_name_that_retires_a_field_retires_no_feed` have the siblings.

**Cost.** None.
