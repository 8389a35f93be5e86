# clients-8: a result within the limit was never delivered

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
A caller that keeps reading can hold one message more than its memory on each connection, until it has read it. The bound on all of a lane's
buffers is unchanged: a reply that is larger than that by itself, an eighth of the lane's memory, must still be read within a second or two.

## What was considered and not done
A lower limit on results would have been a weaker promise.

## A second opinion
The reproduction passes. The test's socket has lost its limit on frames, which makes no test weaker: a frame over it passed for a closed
connection. By reading, a slow reader keeps an evicted connection only while it takes bytes, and within the bound on a lane's buffers. That
bound still drops a reply that is larger by itself, which `a_result_that_is_larger_than_a_lanes_buffers_waits_for_a_slow_reader` shows, and
is expected to fail.
