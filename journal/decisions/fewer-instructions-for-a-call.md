# Fewer instructions for a call

2027-01-10 · events · current

It keeps [one path for every call](one-path-for-calls.md), and makes that path shorter.

## The problem
Reading, admitting, routing, answering and timing a call took 3.0 µs of an event's 19.7, and about 8,000 instructions. A spike without refusals, windows or resending took 0.5 µs and 2,500. The mark was 1.1 µs.
A count by function showed no large item. It showed structs of 130 to 400 bytes that were copied from one layer to the next, six hash tables, texts that were read byte by byte, and the rare cases' checks on every call.

## What was built
| part | change |
| --- | --- |
| an open call | It is 128 bytes, and has all that its reply needs. So its request, of seven lines, is not fetched again |
| its client | It is 128 bytes too. A call that comes after all its client's others skips the checks for gaps, pauses and duplicates |
| its connection | Its window lies beside its calls, and the last connection is remembered. That saves three searches |
| its shard | A batch of 32 calls asks the router once for each shard. The lane's own engines each get one run of requests, without envelopes |
| its timing | A call keeps 32 bytes, and a number for its batch's explanation. Slow calls that went the same way are counted together |
| its reply | A driver gets a connection's replies in a run, and charges its caller once. The usual reply is measured first, and then written without further checks |
| its text | Numbers and names are read by words, and a path is checked by a table of shifts. The usual JSON call is read in one pass |

Each quick reader and writer only ever says yes, and a property test holds it against the general one.

## Numbers
These are instructions for an event in the `lanes` benchmark, without link-time optimization. **The count fell by about two fifths, and is still about twice the spike's.**

| | decoding and gateway | replies | timing | all |
| --- | --- | --- | --- | --- |
| before | 7,400 | 800 | 550 | 8,750 |
| slots, runs and words | 4,820 | 870 | 500 | 6,190 |
| slow calls counted by groups, and one unit of code for each crate † | 4,590 | 460 | 130 | 5,170 |
| one question to the router for each shard, responses taken in place, aligned slots † | 4,210 | 460 | 140 | 4,810 |

† These builds inline more, as the release build does. So a part of the third row's gain is the compiler's, and the first row would be about 8,000 in such a build. Counting by groups saved about 130.
The parts of the second row were not counted one by one.

With `--json`, decoding takes 1,200 more, and replies 3,700, mostly for turning results into JSON. The engine then took about 2,900 more, for the arguments' digest and decoder.
Since then short keys are written by words, and stages are condensed with fewer searches. Neither was counted. **The stage's time was not measured on a quiet machine,** but by its count it is near 1.8 µs, and the mark is missed.

[A patch](../patches/flat-json-arguments.patch) packs flat JSON arguments as MessagePack for just the digest and the direct reader, which should save about half of the 2,900. It applies to the commit that added it, and passes the API's tests and its own.
It is not merged, since digests are stored, and neither the simulator nor a count has run with it.

A call over HTTP took 39 to 78 µs at one node on a busy machine, with 64 connections. Half of that is in the kernel, and no function has over 3% but those that switch threads. Nothing was changed there. One thread serves all of a node's HTTP.

## What was not built
- **A ring of bytes, with borrowed calls.** A call must be able to wait a turn in the engine, so the engine would copy it anyway. What the ring saves is fetching the request for the reply, and the larger slot saves that too. A sending that is repeated would also have to be decoded and admitted again.
  The rings that [there are](holding-a-silent-shards-calls.md) hold only slots' numbers, so a slow call needs no moving.
- **No entry for a client without a setback.** That would save about 300 instructions, but gives each client two forms. [Direct calls](direct-calls.md) were given up for that.
- **Replies encoded at the commit.** Whether a call was slow is known only at the end of the turn, and its stages are part of its reply. Queueing the reply costs about 100 instructions.
- **A quicker hash for clients and routes.** The two take 260 instructions, and [clients choose both keys](hash-tables-with-a-secret.md).
- **Turning all JSON arguments into MessagePack as they are read.** The two decoders differ in what they refuse, and in their words for it.

## Wrong guesses
- The first version was expected to reach 3,000 instructions. Most of what is left is bounds checks and moves, in pieces of 10 to 40.
- Counts of a build with sixteen units of code and no link-time optimization mislead: there the new writer of replies took more than the old, since small copies stayed calls.
- JSON and TLS were thought to be the web workload's problem. In a profile of five one-lane nodes at 30,000 events/s they were 5% and 2% of the time. The rest is what any event costs at so low a rate.
