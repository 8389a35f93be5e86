# ledger-2: living contexts were nobody after an outage of the directory

2027-01-10 · names · current

## How it showed
A model that judged clients' records had heroes change owner while the directory's shard was down for several retry windows. Afterwards `cx.address_of` gave `None`, and follow-ups by name came back with `no_such_context`.

## Cause
The sweep dropped forwarding addresses by age, whether or not the directory had heard of the change. The search then took a dead end for proof that nobody had the name.

## Fix
Two rules, of which each ends the wrong `None`:

- `Search::holder` gives none only if the directory has no entry, a restore has reserved the name, the event itself has removed the context, or the last address knows of a deletion. Otherwise it waits. No caller can tell the cases apart any more, so none can forget one.
- A forwarding address stays while its address's owner has an overdue follow-up for the bucket of that name (`background/unheard.rs`). If another shard has the owner, that one is asked. This is what keeps `send_named`, `loom.find` and clients' calls by name right.

A script then showed a sibling. If only the first of two changes is held back, the entry has the first path and the last, and the forwarding address between them expires. The name's alias stayed at the first, so follow-ups were rejected. It now goes to the path that was listed last.

The options are in [the decision](../decisions/only-the-owner-confirms-a-copy.md).

## Cost
The sweep opens the owner's page of each address that has a forwarding address, or sends one message for it in each pass. A forwarding address at the top of a shard's subtree stays while its owner's shard is silent, and for as long as no leader lasts through two passes. A name whose deletion has been held back for longer than its address remembers it makes `cx.named` wait.

## Test
The scripts of `unheard_changes.rs`, the check `ledger_living_heroes_are_nobody_after_an_outage`, and the soak `idle_shards_serve_no_stale_copy`.
