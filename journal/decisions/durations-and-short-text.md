# Replacing `humantime` and `smallstr`

2027-01-10 · dependencies · current

## The problem
Both have advisories, since nobody maintains them. Applications and scripts hold durations as `humantime` read them, and backups are named by its dates.

## The choice
| for | now | why not the other |
| --- | --- | --- |
| dates | `chrono`, which the command already had | `jiff` would be a second library for one format. |
| durations | 40 lines in `loom-durations` | By its documents, `jiff` wants falling units, has no `M`, and takes no fraction of a day. The macros need the parser, so each application would compile that library for the host too. |
| a path's text | a `SmallVec` of 48 bytes, with one unchecked conversion | `compact_str` holds 24 bytes inline, and most paths are longer. |

Five million random texts were given to both parsers. All 197,227 that `humantime` 2.4 took have the same value now. 8,824 more are taken, such as fractions that don't come to whole seconds.
`status` now writes an age as `2d 3h`, and no longer as `2days 3h`.
