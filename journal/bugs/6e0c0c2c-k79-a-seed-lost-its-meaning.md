# K79: a wide read waited over 10 s, and its seed no longer shows that

2027-01-09 · events · current

Seed 3009101413 fails `waits` at 6e0c0c2c, among hanging handlers and wrong clocks. Once messages between shards carried contexts' identities, the seed took another course, and passed.
That is no fix. The test that expected its failure is gone, the bug stays among the known issues, and it has no test until somebody turns the old trace into a script:

    git checkout 6e0c0c2c && cargo run --release -p loom-sim -- 3009101413 --trace

Seed 853 fails `waits` at 7c390366 in the same way, and passes at 7ec0a857 without a fix. A `survey` of `/` is sent at 6.8 s and has no answer at 16.9 s.
Meanwhile 37 moves succeed, `/` among them, three nodes lose power, and the shard declines the call three times because too many wait. The cause was not found.
Seed 7000051136 failed `waits` on one build between those, and was not traced.

A later search from seed 3009100000 on printed no failure in ten minutes, on busy cores. It was cut off, and so gave no count of its seeds.
