# forms-4: small calls with nested tags held a node

2027-01-09 · arguments · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** In a debug build, 20 calls of 45 KB with 60 tags took 2.99 s of a node's CPU, and 0.22 s with one tag. Before the fix of [types-6](6e0c0c2c-types-6-keys-within-a-tag.md) they took 0.12 s.

**Cause.** That of [forms-3](6e0c0c2c-forms-3-deep-tags-in-a-long-call.md): a short call could use the whole budget.

**Fix.** The same. One buffer hands the next its part whole, past the guard, which has seen it when it was parsed.

**Tests.** `tags_within_tags_do_not_multiply_the_work`, and the check `forms_nested_tags_hold_a_node`.

**Cost.** As for forms-3.
