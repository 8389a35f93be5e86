# A runner for crowds

2027-01-08 · the scenario runner · current

**The problem.** With 2,000 players who watch their room, the runner was the limit at about 1,300 events/s. One thread played the room and decoded every delivery.
It checked one subscriber in 64 and one mirror in eight. It also moved sockets as no client does: by closing them first, and straight to the room's node.

**The roofline.** 20,000 events/s are 13.6 million deliveries and 1.4 GB a second. Decoding a delivery takes some hundreds of ns, which would be several cores. Recording each would take over 1 GB/s.
Comparing its bytes takes a few ns. What must remain is the kernel's reads and the decryption.

**The design.**
- A thread keeps the bytes of the outputs that it has decoded. It decodes the first output of a delivery, and compares the rest with those bytes. Whatever differs is decoded, and so reaches the checker.
- The history has each output once. A subscriber has only its unbroken runs, each with the sum of its outputs' digests. The checker compares that with prefix sums.
  Runs are so small that load machines send them to the one that plays the room.
- An update is known by its bytes too, since each connection numbers its mirrors from 1. Mirrors with equal copies and equal updates share the next copy, which is recorded once.
- A crowd's players are split among all threads. They trade only with those of their own thread, which the nodes can't tell.
- A `say` carries the time at which it was due, since a watcher's thread may never see its reply.

**Measured** with five nodes on five cores, TLS, and four cores for the runner: 20,000 events/s took 3.0 of those, and all 237 million deliveries of 20 s were checked. The parts were not measured apart.

**Options that were not taken.**
- *Knowing whole frames.* Each lane cuts its own batches, and small ones share a frame with replies.
- *A copy as a JSON tree.* Copying 2,000 players for each update of each lane would take an estimated third of every thread. The typed copy shares the inventories that have not changed.
- *One table of decoded updates for all threads.* Threads would wait for each other, and that would count as latency.

**Where it still differs from the clients.** Those open a second socket for calls when a reply names another node. The runner keeps one, so a traveller's calls take a hop for the second or two until it is guided.
When it moves, it sends its open calls again. `emberfall/play/examples/players.rs` plays with the Rust client itself.
