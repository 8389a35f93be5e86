# Timers and rolling upgrades, measured

2027-01-01 · testing and measuring · current

All on one machine of 32 cores whose load average was 80 to 90 from other work, so these are upper bounds.

**Timers** (`cargo bench -p loom-system-tests --bench timers`): five one-core nodes, 1,150,000 timers on 50,000 contexts, 5,000
firing each second. Lateness can mean two things, so both are reported, for 6,000 watched timers.

| from a timer's time until | p50 | p99 | max |
| --- | --- | --- | --- |
| its handler ran | 0 ms | 15 ms | 96 ms |
| a subscriber had its committed output | 9 ms | 58 ms | 171 ms |

**A rolling upgrade** (`cargo bench -p emberfall --bench rolling_upgrade`): eight nodes at `peak.toml`'s load, each sent
SIGTERM and restarted with one more field and event. Of 899,321 events none failed, and the longest wait was 251 ms. All
checks of safety passed. The run still failed, on the check that a move holds up nothing else: the balancer made 139
moves while the nodes restarted, and the check found 15 of them at fault. In the examples that it printed, one `travel`
between regions took 229 ms while other rooms of its destination's region were moved.
