# Limits for each caller

2027-01-01 · nodes and the cluster · current

## The problem
Every limit was on one thing: the size of a frame, a connection's open calls, a player's connections. A review on real nodes kept within all of
them, and still did this:

| who | sent | at 9d8fa1b | now |
| --- | --- | --- | --- |
| a player | 16 frames of 4 MiB, all repeats of one call | 7.6 GB; the node stopped for 17 s | +66 MB; another player waits 0.04 s |
| a player | 16 such frames of pings, to each of three nodes | 10 new terms; a wait of 1.8 s | +66 MB; 0.02 s |
| no token | six frames of pings on each of 900 sockets | a wait of 2.5 s | +58 MB; 0.09 s |
| a player | 159 MiB of calls under fresh client names | 1.7 GB; 3 new terms | +13 MB; 0.01 s |

Each figure is one run, and no term changes now. There were three causes. A turn's budget counted the bytes that were read, but a frame was served
whole in the turn that read its last byte. Nothing limited rates. And memory that a connection caused in the gateway was counted nowhere.

## Turns
A frame is now unmasked as it arrives, and a cursor steps through it, a message or 16 KiB of checksum at a time. A message counts for at least 48
bytes, as a small call does, since a ping has two. Writes have a budget too. A smaller limit on frames would have been less code, but would have
broken clients that send all their open calls again in one frame.

One message is still parsed in one step. A call has at most 1 MiB, but a larger one must be parsed to be refused by its id.

## Rates
We did not give each kind of message its own limit, since the next kind would have had none. All work is charged in one unit to one account, which
belongs to the subject if there is a valid token and else to the address. The weights are estimates, and were not measured.

The account is the usual virtual-time form of a token bucket, in one atomic number that lanes share. Rate-limiting libraries decide before the
work; we need to charge afterwards, when a reply's size is known, and to move a charge to another account.

- **Waiting, and not refusing.** A refusal costs about as much as a ping, and bars its client. A socket that is not read costs nothing. After 10 s
  the caller is told and disconnected. An account outlives its connections, so coming back gains nothing.
- **A crowd behind one address.** A handshake is charged to the address, and moved to the subject when a valid token comes. It also pays for
  the first messages, so `auth` is read even while the address is in debt. So honest players leave no charge on their address, but a stranger
  among them can delay their new connections: before the handshake, nothing tells them apart.
- **Outputs.** Live ones are free, since a subscriber that keeps reading is promised no gap. Old ones are charged, or one `subscribe` could ask for
  65,536 of them, again and again.
- **Debt lasts 5 s at most,** so one very large result does not get an honest player disconnected.

## Memory
The same account sums its connections' buffers, their open calls' arguments, and an estimate of what the gateway keeps for their client names. A bar
can't be forgotten while its connection lasts, so the only remedy is to close. Only connections with more than an even share are closed, which spares
a modest one at an attacker's address.

A repeat of an open call still gets a reply of its own, since every call is promised one. But repeats are limited like calls in flight, and
their reply is kept once.

## Beside honest load
The `hostile` program went through its 13 attacks, 5 s each, as a player and as a stranger at once, against all eight nodes of `peak-hour.toml` with TLS.
In 70 s at 15,000 events/s, no honest call failed and the check passed. The p99 was 12.7 ms and the longest wait 145 ms, on a busy machine. That is one
run, with no run without the attacks to compare, and too short to show memory level off.

**A wrong guess.** That program first sent only frames of the greatest size. A player's rate then went on their bytes, and hardly a message was ever
served, so most attacks were the same one. Its frames now begin small and double.

## Left
- TLS records that carry no data are charged on WebSockets, but not on HTTP connections, where the TLS library reads the socket itself.
- Growing or compacting a send buffer is one copy of up to 64 MiB, and closing a connection walks its barred clients.
- Nodes do not share accounts.
