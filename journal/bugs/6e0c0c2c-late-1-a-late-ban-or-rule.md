# late-1: a ban or a rule that was held up replaced a later one

2027-01-09 · security · current

**Who found it.** A model that mended [the same fault of `unban`](6e0c0c2c-unban-outranks-a-later-ban.md).

**How it showed.** A `loom ban --for 1h` that is held up on its way to a node shortens a later ban for good. A rule does the same.

**Cause.** A change gets its version when a node publishes it, and so outranks all that came before.

**Fix.** Every change of a ban or a rule can name the version that it replaces, and `loom` always reads that first. One rule in `Directive` takes the place of the special case for lifts.
A bare HTTP request without a `version` can't be mended: nothing in it tells a late one from a new one. Refusing those would break every script that follows the released manual.

**Tests.** `bans::a_ban_or_a_rule_that_was_held_up_replaces_no_later_one`.

**Cost.** One more request for each `loom ban` and each change of a rule.

## Without a version

A late lift lets a banned subject in, which is worse than a script that is refused. So a ban or a lift without a `version` now has the version 0: it can be a subject's first, and replaces no other.
A script must read the version before a lift or a second ban, and the refusal says how. The change was made in the wrong belief that bans were unreleased: 6e0c0c2c has them. It was kept, with a step in the changelog.

`a_ban_or_a_lift_without_a_version_replaces_no_other` shows it, and so does `shown_late_lift_without_a_version`, whose first lift is now made by `loom`. The tests of banned operators give the highest version, so that this rule does not shield them.

A late rule is the same bytes as a new one, and the released manual says that such a request replaces any. It changes only where contexts live. `shown_late_rule_without_a_version` is expected to fail.
