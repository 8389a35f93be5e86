# Follow-ups that follow

2027-01-01 · authors and clients · current

**Problem.** In a trial game, a player bought 1,000 gems and changed region while the payment was being confirmed. The
follow-up that credited them went to her old path and was rejected, and she kept 130. A line in the log was the only trace.

## Who sends it on

| option | verdict |
| --- | --- |
| The author, in `#[on_rejected]` | This was possible already. Every sender must think of it, and the order is lost. |
| The old address, from an outbox of its own | The simplest, and wrong when the context comes back: the second follow-up is applied at the old address while the first is still away. The old address would also have to report rejections and bear the limit on pending follow-ups for senders that it does not control. |
| The directory of names | Only some kinds are in it, names are not unique, and it lags. |
| **The sender, told by the old address** | The follow-up never leaves its cell in the outbox, so its order, its limit, its caller and the report of its rejection stay as they were. Each hop costs a round trip, and a commit at either end. |

A redirect is a recorded outcome, so a repeated or late request gets the same answer even if the context has come back.
At the next address the follow-up has another client name, made of the context's id, the number of its changes of owner,
and the sender's queue. So it can visit an address twice, and two queues that end at one context don't acknowledge
each other's records.

**Order.** Sending one at a time would keep it, at two round trips for each follow-up to a stale address. Instead up to 128
stay in flight, and the receiver has one more rule: a follow-up whose predecessor it has redirected may be redirected
too, but is otherwise bounced.

**Namesakes.** A path is not enough. If a context goes from A to B to C, and another of its name then comes to B, a
follow-up from A would be applied to the wrong one. So a context gets a random id when it first changes owner, and an
address keeps the forwarding addresses of the last 16 that left it. The count of changes only rises along a follow-up's
way, which ends the circle that a dropped parcel can leave, with no limit on hops.

## How long a forwarding address lasts

| option | verdict |
| --- | --- |
| For ever | A page for every place that every player has ever been. The disk would never level off. |
| Until no sender has anything pending | The old address does not know who has stored it, so this needs a round over all shards. And an address can be stored for longer than any follow-up is pending. |
| **The retry window, as before** | It counts only while the address's own shard is led, so an outage of the whole cluster does not use it up. If the sender's shard alone is away for longer, the follow-up is rejected, and so is reported or [kept](dead-letters.md). `loom dead-letters retry --to` sends it on. |

## Two receivers with one hash
A sender's queue is keyed by a 64-bit FNV hash of the receiver's path, and clients choose paths. Two cores found a collision
in 21 s: `/house:MaI9NqwKZ0e` and `/house:41jE-WQw6Ki`. By our reading it could not reach a wrong receiver, since each cell
names its own. But all of a queue went to the first receiver's shard, and only one receiver's records were released.
Putting the whole path in the key would have meant converting old backups. Redirects need a queue with mixed destinations
anyway, so the key stayed, and two such receivers merely wait for each other.

## Would the tests notice?
Each rule was switched off in turn, against the scripts and the first 100 seeds of the caravan.

| without | scripts that fail | seeds that fail |
| --- | --- | --- |
| the bounce behind a redirect | 1 | 3 |
| the check of the context's id | 1 | 4 |
| waiting for an arrival that is not yet resolved | 1 | 0 |
| keeping to one destination at a time | 0 | 23 |
| putting off a release of records while a backup begins | 0 | 0 |

**Guessed wrong.** The last rule was meant to keep a backup from having a follow-up in the outbox, but not the record of its
redirect. No test failed without it because it was needless. A shard's snapshot starts when it is stopped, not at the later
cut, so a record that is released before then belongs to a follow-up whose effects are in the backup. The rule is gone.

With every rule on, 1,500 further seeds passed, with 40,602 backups restored and judged.

**Left.** A release of records is still sent only once. If it is lost, or the sender fails over between two hops, up to 128
records stay at an address until that sender next sends there. The cost of the id to a change of owner was not measured.
