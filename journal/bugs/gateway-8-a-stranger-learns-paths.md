# gateway-8: a player with no right to a context learnt whether it exists, and where it went

2027-01-02 · security · current

## How it showed
For a kind with `#[viewers]`, any player who asked for a mirror got `forbidden` if the context existed, `no_such_context` if not, and `moved_to` if it had changed owner.

| reproduction | before | after |
| --- | --- | --- |
| `gateway_stranger_learns_paths` | he was told {'here': ('forbidden', None), 'never': ('no_such_context', None), 'gone': ('no_such_context', '/hall:secret/table:gone')} | he was told {'here': ('forbidden', None), 'never': ('forbidden', None), 'gone': ('forbidden', None)} |

## Cause
`Assembly::check` looked at the viewer only if the context existed. A view that was too large ended all its mirrors with one error.

## Fix
A viewer who has had no update, whom the rule does not admit and who has no seat gets `forbidden` in every case. For a view that is too large, or that a newer build has upgraded, the seat is
looked for among the copied cells.

## Test
`a_player_without_a_seat_does_not_learn_whether_an_arena_exists`, in the runtime, which failed before. `a_mirror_is_refused_or_ended_by_its_id` had pinned the leak. It now expects `forbidden`
there, and `no_such_context` for a path that the rule admits.

## Cost
A seated player who was away while the context was deleted or changed owner gets `forbidden`, and must find the new path by name. So may one whose seat had not been copied when a view proved too large.

## A second opinion

The reproduction passes. Two new tests in `api/views.rs` cover views that are too large or too new: a seated player is told so, and a stranger gets what he gets for a missing context. Both passed at once.
The protocol lists `forbidden` as a refusal without ranking it against `no_such_context`, and the changed test still demands the latter where the rule admits the player. So it is as strict as before.

By reading, a stranger can still tell that a context exists from how long his refusal takes, or from `unavailable` if its view is stuck. `SECURITY.md` says so.
