# A crowd gets back

2027-01-08 · clients · current

**The problem.** After a node with 15,000 TLS sockets was killed, players waited 30 s or more. The runner was at its own limit then, so that proved little about the nodes.

**The roofline.** A handshake costs a node about 0.4 ms. Each player needs one at any node, and three in four need another at the room's new node: about 10 s of one core in all.

**Measured** with 15,147 players, each with its own Rust client and token (`emberfall/play/examples/players.rs`). Each row is one run.

| | cores of nodes; of clients | longest wait | dials each |
| --- | --- | --- | --- |
| before | 2; 5 | over 18 s | 7.1 |
| after | 3; 6 | 10.8 s | 6.6 |
| before | 10; 22 | 3.5 s | 6.6 |
| after | 10; 22 | 3.5 s | 5.7 |

*After* has three changes, which were not measured apart. A client gives up its other dials once one is greeted. A node begins handshakes in turn, and drops those whose clients have left.
It greets clients on a thread for each lane, at a lower priority than the lanes. These nodes had one lane, so only that priority counted.

**What that shows.** The long waits came from a lack of cores, and the first two rows can't be compared. With enough cores the changes saved no time, and an eighth of the dials.
A socket with TLS and a subscription took 12.4 KB.

**What is left.** Most dials are probably hedges, which a client makes after 0.2, 0.6 and 1.4 s. A longer first wait would save those, and slow every failover whose first dial hangs. That was not tried.
