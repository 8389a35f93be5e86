# mark-10: A unit struct became `None` in an `Option`

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A hero lost his pass when its type was made an `Option`.

**Cause.** The pass is stored as nil, and the comparison let the `None` of the new option read that.

**Fix.** A type that has a nil value may not gain an `Option`. The new property test then found that a unit also became `None` in an `Option` of any other type, which is refused too. See [the decision](../decisions/what-the-deploy-check-lets-in.md).

**Tests.** `let_in_builds::no_option_is_put_around_a_value_that_is_stored_as_nothing` in the `api` tests, and the check `unit_struct_stays_in_an_option`.

**Cost.** None.
