# Subjects as names, unique names, and sending by name

2027-01-01 · authors and clients · current

**Problem.** Somebody wrote a game from the documents alone. Its login provider's subjects, such as `auth0|5f7c8ec7`, were valid in
a token and not in a path, so `is_target` could never be true. `findable` did not make a name unique, and a handler could not use it. So the game
kept a map of all accounts at the root, through which every login and every letter passed.

## From a subject to a name
A subject has up to 128 bytes of any text, and a name up to 64 of 65 characters, which is 385 bits. No reversible encoding fits.

| option | verdict |
| --- | --- |
| allow more in names | The protocol fixes them, and paths are split at `:` and `/` everywhere. |
| escape, and hash only what is then too long | Two mechanisms in every client. It also shows e-mail addresses to all who see a path. |
| hash every subject | `ada` would no longer own `/player:ada`, in every existing application. |
| the 64-bit hash that Loom has already | Users choose their e-mail addresses, and that hash is not made to resist them. |
| **names stay, and all else gets `sub.` and its SHA-256** | 47 characters. Browsers and Node have the hash built in. |

The trap is a subject that *is* another's hashed name, which a provider with free user names would sign. So a subject of that form
is hashed too, and `caller.is(x)` compares a name only with the caller's name, never with its subject. The one existing
subject that this changes is one of exactly 47 characters that begins with `sub.`.

## Unique names
Two owners on two machines must not both get `ada`, so something that both reach must decide, within their events.

| option | verdict |
| --- | --- |
| create at once, and tell the loser later | For a while there are two, and both may have been paid. |
| reserve by a follow-up, and create in the answer | Signing up is then two events, and its client needs a subscription to hear the result. |
| let any event call the directory | Calls see their event's earlier effects only along the tree. Two owners called by one event would each find the name free. |
| **an event of the root, with a `home`** | The root owns the directory and every owner already. With the owner as its home, the event never meets the root's shard. |

It needs no new protocol: the claim is an ordinary call to a bucket of [the directory](finding-by-name.md). Changes of owner and
deletions stay follow-ups, so a journey costs no more rounds than before. They can't free a name early, since an entry's counts add up to
one until the deletion is in. A name is free only when *every* count is zero. With a sum of zero, a late change of the old context could
still send the new one's letters down the old one's trail.

**What is not solved.** A parcel that is dropped deletes its contexts, and nothing runs then that could free their names. From the
directory, that looks just like a context whose next change of owner is still on its way. Asking whether such a follow-up is pending
fails for one that the same event has just sent. Keeping a name too long is the safe side, so it is kept.

## Sending by name
| option | verdict |
| --- | --- |
| `cx.find`, then `cx.send` | It reads what the context does not own, and makes every letter an event across shards. |
| the bucket passes letters on | The receiver's caller is the bucket. Order is lost when the path changes, and one slow receiver fills the bucket's queue for everybody. |
| **an alias that redirects** | Follow-ups [already follow](follow-ups-that-follow.md) forwarding addresses, once and in order. |

An alias is an address beneath the bucket with a forwarding address that never expires. The engine gained one method that writes
it, and a journey that stands for "whoever lives there". The letter never leaves its sender's page, so the caller, rejections and dead
letters are as for any follow-up. The price is a second round trip for each batch of letters, and a small page for each name.

**What the simulator found.** The 60 seeds in the tests passed, and 5 of the first 539 did not: a name was taken again at a *lower* stamp than its deletion. In real
time the order was right. But a follow-up did not carry its sender's clock, so on a shard whose clock lagged, it and all that depended on it were stamped before
their cause. That was true of every follow-up, and no earlier workload had replayed a reply that depends on one. The receiver now raises its clock to
the follow-up's number, which is its sender's clock already.

**Guessed wrong.** The first plan kept each entry in its alias's page. But the follow-ups that update it would then have been
forwarded like any others.
