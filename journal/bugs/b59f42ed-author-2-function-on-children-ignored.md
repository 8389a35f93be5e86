# author-2: `#[visible(to = FUNCTION)]` on `Children` showed them to every viewer

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** A dungeon marked a map and its children with one generic function, which gave the group of its masters. A hero's mirror had every child.

**Cause.** `Children` dropped the function, and its entry type was `Infallible`, which any generic function takes. The renderer took an entry without groups for one that everybody sees.

**Fix.** The function is given each child's `Name`, and its groups narrow the child's audience, beside those of the child's own `#[groups]`. The renderer no longer trusts a field's shape to give groups: if the audience is `Groups` and there are none, nobody sees the entry (`ViewField::applied`).

**Tests.** `marks::a_function_of_groups_is_asked_for_each_child_and_so_are_its_own_groups` in the `api` tests, and the check `function_of_groups_hides_children`.

**Cost.** A search among the owner's visible fields whenever a child is rendered.
