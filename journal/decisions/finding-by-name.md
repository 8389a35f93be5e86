# Finding a context by name

2027-01-01 · authors and clients · replaced in part by [Listing the contexts that `find` did not know](listing-older-contexts.md)

**Problem.** A client knows only a player's name, and the player changes owner. No event may wait for a central table.

## The directory
Up to 256 contexts under `/`, chosen by a hash of the name, kept up to date by follow-ups. Only follow-ups of one sender
keep their order, and a journey's two ends are different senders, so changes reach the directory in any order.

| an entry is | verdict |
| --- | --- |
| the path, last writer wins | Wrong as soon as two changes swap. |
| the path and a generation that travels with the context | Wrong after a delete and a create, which restarts the generation. A time of birth mends that only with good clocks. It also can't hold two contexts of one name, which Emberfall allows. |
| a set of paths, with "left" and "arrived" each sent by its own room | Right, but two follow-ups a journey, and the name is briefly nowhere. |
| **a count for each path** | One follow-up: minus one here, plus one there. Sums commute, and some count is always positive. |

Counts alone let a name pass on while a round trip of its last holder was still unheard of. Since [names-1](../bugs/names-1-a-late-round-trip.md) a journey is two
follow-ups after all, one from each room. The figures below are from before that.

The directory's answer is a hint. The client confirms it with an event that does nothing, and follows `moved_to`.

To see that the order matters and that the simulator would notice, negative counts were dropped on purpose. 8 of 100
harbor seeds then failed, and none of the first 10: swaps need a fault at just the right moment.

**Guessed wrong.** At first the buckets were bare addresses that held cells, with no context there, since only the root
can create its children. That worked, but nothing listed them, so a backup would have left the directory out and no
operator could move one. Now a missing bucket applies a change, and asks the root to create it.

## Emberfall's players are not findable
It is one word (`findable = true`), and was tried: `peak.toml` passed its checks for 20 s with it.
- One `travel` in `cargo bench -p emberfall --bench events`, counted by callgrind, went from 238,000 to 305,000
  instructions (+28%), with the bucket on the same shard. In a cluster it is also three messages between nodes. The
  effect on a cluster's CPU and latency could not be told from noise, at a load average near 100 on 32 cores.
- Every node would talk to the nodes of all buckets, where now it talks to few. At the peak that is 27,000 follow-ups a
  second, which start out at the root's shard.
- It can be seen from outside: `status` would count up to 256 contexts that `emberfall.md` does not have.

Emberfall's clients learn their path from the reply to their own `travel`, and others get `moved_to`. So it does not pay.
