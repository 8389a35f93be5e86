# An owner's mirror showed what a child keeps to its viewers

2027-01-08 · mirrors · current

A guest got `forbidden` at a table, and saw its cards in the casino's view. Only the mirrored context's own `#[viewers]` counted.

Hiding plain `#[visible]` fields would not have been enough. The guest's groups came from the casino's viewers' map, and were matched
against the table's entries. So a guest of the casino's team 1 saw the signs of the table's team 1, while he sat in its team 2.

| option | cost |
| --- | --- |
| Refuse to compile an owner that shows a child with viewers | A lobby could not show its tables at all. |
| Turn a child's groups into lists of names while rendering | Each change of a seat renders the whole child again, and each entry holds a list as long as the seats. |
| Give each group the place of the viewers' map that it belongs to | Chosen. A change of a seat changes one viewer's groups, as it does at the top, and picking is untouched. |

A viewer's groups are now the union of his seats in the context and in all its visible descendants. A seat in a child also gives the
group that stands for the seat itself, and the viewer's own name at that place. The latter matters because an owner's seat may hand
out `Group::named` of somebody else. A seat in a child does not admit anybody to the owner.

`#[visible(to = all)]` says the other thing. A child's `mirror` rule is not asked in an owner's view, so those whom only it admits see
less there, never more.

Whether a kind has viewers is now in its stored schema. While a build that adds them is rolled out, old nodes show no view that holds it.

The tests in `testing/api/tests/api/kept_to_viewers.rs` showed the cards and the wrong team's signs with the change switched off.

## An attempt to break it

A second model read the change for groups that match across places, seats that outlive a deleted child, grandchildren, and a copy that
claims a stamp from before its seat. It found no fault, and ran no further test.
