# Faults of security, forms and hangs that stay open

2027-01-10 · security · current

A model went through these known issues again. Nothing was built for them, except tests that are expected to fail.

## No fix is possible within the promises

| Bug | Why | Test |
|---|---|---|
| cut-1: a ban beyond a cut | A node beyond a cut sees the same whether or not a ban was made. So it refuses everybody, or the ban is not answered until the cut heals, or the ban acts late. The first stops players who need nothing of the lost side, and the second lets one dead node stop all bans. A lease is the first, after a delay. | `shown_ban_at_a_cut_off_node` |
| cut-2: a subtree's backup lacks it | The same nodes see the same. The backup could only fail, and so leave a region without one just when the root is down. The command warns. | `shown_subtree_backup_lacks_a_ban` |
| Tasks that block | A thread can't be ended safely. Freeing its place would break the bound of `concurrency`, and let threads grow without limit. Restarting the node would let a hung provider stop node after node. | `shown_blocked_tries_keep_their_places` |
| A destructor in an undone run | Rust aborts at a panic during unwinding, and a run is suspended by unwinding. A true answer would need runs that can wait, which is another executor. | `a_destructor_sees_only_true_answers` |

## A fix would break released programs, or was not reached

| Bug | What a fix would take | Test |
|---|---|---|
| `Some(None)` as `null` | Both are `null` in version 1 of the protocol, so no reader can tell them apart. A refusal at compile time would stop programs that follow the manual of types, which allows these. | `an_option_that_holds_none_comes_back_from_a_client` |
| JSON's forms in a foreign tagged enum | Serde's own buffer reads it, and Loom's macro never sees its derive. Only the wanted type says whether `"5"` is a number. | `a_tagged_enum_that_is_not_looms_reads_the_forms_of_json` |
| K42: one event fills the pending follow-ups | Counting within the event would give `overloaded` for ever to an event that is within the documented limit. For timers, see [K42](6e0c0c2c-K42-one-player-fills-pending-follow-ups.md). | `one_event_of_a_player_does_not_fill_a_shared_contexts_pending_follow_ups` |
| K43: memory beyond the limit | Replies and updates would have to be encoded while they are sent. Refusing them would make legal results unreadable. | `a_node_holds_no_reply_that_is_beyond_its_callers_memory` |
| K44: work without a rate | Each reply would carry its handlers' time back to the gateway. That is on the path of every event, and needs a price that no setting has. | `the_time_that_a_players_calls_take_counts_against_its_rate` |
| K47: advisories | Three come with `raft` and `raft-engine`, which would have to be forked. `smallstr` holds every path, and `humantime` defines the durations that released flags take. Neither has a known fault. | `no_dependency_has_an_advisory` |
