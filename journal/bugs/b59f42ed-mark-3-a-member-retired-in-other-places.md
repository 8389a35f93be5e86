# mark-3: Retiring a member in one place retired it in others

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A build retired `goods.arena.purse.gems`, and the 500 gems in `goods.bank.purse` went with them.

**Cause.** The comparison remembered a pair of types as fitting, though it fitted only where the member was retired.

**Fix.** It remembers nothing that it has found at a place beneath which something is retired. A refusal names every place. Nothing is retired within the key of a map or the item of a set, since two of those could become one.

**Tests.** `let_in_builds::a_member_is_retired_in_each_place_by_itself` in the `api` tests, and the check `retiring_a_member_in_one_place_spares_another`. `nothing_is_retired_of_a_key` has the sibling.

**Cost.** None.
