# The messages of dead letters let one player pass `ALL_DEAD_LETTER_BYTES`

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
By reading, and then in a test. One event of one player sent 70,000 small follow-ups, each of which was rejected with a message of 5,000 bytes. Another player's send then got `handler_failed`, for `ALL_DEAD_LETTER_BYTES`.

## Cause
The bounds on dead letters do count their messages, but are checked when a follow-up is sent, and the sum for what may be on its way left the messages out. Each of 100,000 letters could gain two of 64 KiB,
which is over 12 GB in one resident page.

## Fix
A letter keeps 4 KiB of each message, which is all that a listing ever showed. Once its address has `DEAD_LETTER_BYTES`, it keeps 128 bytes of each. The sum is checked when Loom is compiled.

## Test
`forwarding::long_rejections_of_one_players_follow_ups_stop_nobody_elses`, in `crates/runtime/tests/api`. It fails without the fix, and has too many letters for the cut at 4 KiB alone.

## Cost
At a full address an operator sees only the start of a message. The node's log has all of it, and the code and the follow-up stay whole. No format changes.

## What remains
By reading only: a rejection that goes after a sender which has changed owner travels as a follow-up, with its whole message, and is not held to `PENDING_FOLLOW_UP_BYTES` until it arrives.

## A second opinion
Keep the fix. Both cuts fall between characters. The test had only ASCII and did not look at the cut at 128 bytes. It now has characters of three bytes, and checks both lengths.
By reading, a retry uses only the follow-up, and `#[on_rejected]` runs before the cut, so no handler sees a shorter message. Once one caller has filled an address, the letters of others are cut to 128 bytes too.

Another reader checked the test as c8bd5b98 changed it. Its message is as long as before, both cuts fall within a character, and it keeps all the earlier demands. That commit changed no code that ships.
