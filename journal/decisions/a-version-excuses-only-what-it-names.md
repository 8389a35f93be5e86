# A new `version` excuses only what it names

2027-01-08 · deploys · current

## The problem

The check of a deploy returned early when two records of a kind had different versions. A build that raised the version to convert
one field, and also renamed the member `gems` of another, was let in, and its next `update` erased 500 gems. A later field with a
dropped field's name got that one's values. So did `raid_kill` those of a retired `quest_boost`, since a field's id is 23 bits of a
hash, and ids were compared only within one build.

## What was built

- Fields are compared across versions. Each change is named in `retired`, where a member is `bag.gems`, or in `#[upgrade(converts = [..])]`.
- `converts` stays in the source for good, so it would excuse every later change to that field too. Therefore the upgrade itself is
  checked: it fails, with nothing stored, if a converted field still has a cell that the build does not read whole.
- A new field or member is refused if it has a name that was given up, or a former field's id.

## Options

| question | options | choice |
| --- | --- | --- |
| How to tell that a field was converted | The upgrade wrote each cell; the cells fit the schema; the build's decoder reads them and writes every key again | The last. An upgrade from version 2 need not touch what version 1's converted, and a second reader of MessagePack by schema could disagree with the decoder. |
| Names that were given up | Never again; again by naming them in `converts` | The second. Records have no order, so a deploy that retired a field and was turned back looks the same as one that stayed. Without a way out, that cluster could never deploy again. A build that the cluster already remembers is exempt. |
| Colliding ids | Longer ids; refuse | Refuse. Longer ids change every stored key, for one pair of names in eight million. |
| Retiring a member within a version | Allow; refuse | Refuse. An old node may require the member. |

A name also counts as given up if a lower version had it and a higher one lacks it, since earlier releases asked for no declaration.

## What it does not see

An upgrade that takes a value and throws it away, and a change of meaning that keeps the type.

## Tests

`testing/api/tests/api/conversions.rs`. Five of its seven tests fail with the three checks switched off.

## An attempt to break it

A second model reviewed this, and found two ways to be stopped for following the manual.

- **A name that stays in `converts` kept its field from giving up a member.** Version 3 retired a member of a field that version 2 had
  converted. The deploy was let in, and then each context's upgrade failed. The upgrade is now checked only if the
  remembered schemas of the stored version differ in a way that needs a conversion.
- **After a deploy that retired a field was turned back,** even a build that only added an event was refused. One that stores just what a
  remembered build stores is now let in. One that also adds a field still needs `converts`, since it looks the same as a name that is used again.

A field that is in `converts` and is retyped by mistake in a later version still passes the deploy's check. Its upgrade fails, with nothing
stored, unless it rewrites the field.
