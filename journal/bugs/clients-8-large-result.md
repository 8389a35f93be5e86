# clients-8: a result within the limit was never delivered

2027-01-02 · clients · current

## How it showed
`clients_large_result`, with 34 MiB that are 68 MiB as JSON, gave no outcome and 22 reconnects. Now both calls are `ok` after one reconnect,
in Rust and TypeScript.

## Cause
A node dropped a connection with over 64 MiB unsent, and sent none of it. A caller beyond its memory had two seconds to read. The retry got
the same result. The clients refused such a frame as well.

## Fix
Either bound now only stops the connection from taking further messages, and closes it. What is unsent still goes out, for as long as the
client takes some of it every two seconds. So each connection delivers at least one message. The clients take frames of up to 1 GiB.

## Test
`the_largest_result_is_delivered`, on a real node and as a player, and the script "a frame may be as long as the JSON of a large value".
Both fail without the fix.

## Cost
A caller that keeps reading can hold one message more than its memory on each connection, until it has read it.

## What was considered and not done
A lower limit on results would have been a weaker promise.

## A second opinion
The reproduction passes. The test's socket has lost its limit on frames, which makes no test weaker: a frame over it passed for a closed
connection. By reading, a slow reader keeps an evicted connection only while it takes bytes, and within the bound on a lane's buffers. That
bound still dropped a reply that is larger by itself.

## A reply that is larger than a lane's buffers
Each lane now spares one connection that has more unsent than its share, until that has all been read. It must still take a byte every 15 s. Other such connections are closed as
before, and their retries are spared in turn. `a_result_that_is_larger_than_a_lanes_buffers_waits_for_a_slow_reader` failed without this.

It costs memory: a lane can hold one connection's unsent bytes beyond its bound, which is 64 MiB and one message at most. A caller that reads such a reply very slowly keeps
the place, and other replies of that size must meanwhile be read within about 2 s, or be asked for at another node.
`two_results_that_are_larger_than_a_lanes_buffers_wait_for_their_slow_readers` shows that, and is expected to fail.

With this, `clients_large_result` still passes for the Rust and TypeScript clients.
