# veil-1: a seat shows a field that is for its target alone

2027-01-10 · mirrors · current

**Who found it.** A model that wrote none of the code, by reading, and then on real nodes.

**How it shows.** A table's `#[viewers]` put a spectator in `Group::named` of the player whom she follows, so that she sees the hints for that player.
Her mirror then also has that player's `hand`, which is `#[visible(to = target)]`. It takes no fault.

**Promise.** With that mark, "only the subject that has the context's name" sees the field (`docs/authoring.md`), and an update names nothing that is hidden from its caller (P83).

**Cause.** `render_field` in `crates/views/src/render.rs` shows such a field to `Group::named` of the context's name, as if an author's function had given that group. A seat may hand that group to anybody.

**The fix.** Such a field is shown to `Group::in_person` of that name, which no seat gives, and to no group that seats decide. It costs nothing. No other rule of Loom's own names a group that an author can make.

**Check.** `field_for_its_target_is_hidden_from_a_follower` in `testing/repro/checks/views/groups_of_seats.py`. It failed in 3 of 3 runs before the fix.
