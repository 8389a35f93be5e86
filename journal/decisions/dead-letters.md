# Dead letters

2027-01-01 · authors and clients · current

**Problem.** A rejected follow-up was dropped with a line in the log if its sender had no `#[on_rejected]` method, if that
failed, or if the sender was gone. One whose cell could not be decoded stopped its queue for good, without a word.
The sender's event had been confirmed, so this lost confirmed work.

## Where they are kept

| option | verdict |
| --- | --- |
| In contexts under `/`, like the directory of names | Getting there takes another follow-up, which can fail too. A retry spans shards, and a subtree's backup lacks its own. |
| In a table of the shard | It stays behind when the sender moves, and is in no backup. |
| **In cells at the sender's address** | Failover, moves and backups need nothing new. Keeping one and retrying one are each a single batch on a single page, which is all that "at most once" takes. |

Finding them then needs an index. One table for the shard would be read whole by each new leader, and a million players can
each have a dead letter. So the index has a page for each sender, and a listing reads at most 128 senders of a shard, and stops
after 4 MiB of their pages. The index is only a hint. The count is exact: a move carries it, as it does the count of contexts.

## At the bound

| option | verdict |
| --- | --- |
| Drop the oldest, and count that | It is no longer silent, but it is still a loss. |
| Leave further ones in the outbox | They would stop the good follow-ups behind them, until the outbox's own limit was reached. |
| **Reject the sender's events that send more** | Nothing confirmed is lost, and the caller is told which limit was passed. |

The bound is 16 MiB for each address. It counts bytes, since arguments can be large. The price is that a context whose
follow-ups are often rejected, and whose author ignored that, stops sending in the end, and its clients may be able to bring
that about. The alert fires at the first dead letter, and an `#[on_rejected]` method that does nothing opts out.

## What was not foreseen
- A rejection that goes after a sender who has changed owner is itself a follow-up. If that fails, the operator needs the
  original and not its wrapper, so the original is what is kept.
- A follow-up for a method that its receiver lacks waits for another build. A retry at a context of the wrong kind would so
  have waited for good, with all behind it. It is refused.
- Retrying all while paging through the list need never end, since one that is rejected again gets a later id. The command
  lists them all first.
