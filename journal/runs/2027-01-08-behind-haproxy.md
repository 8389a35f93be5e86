# Play behind HAProxy

2027-01-08 · operations · current

    target/python/bin/python -m testing.clients HAProxy

Five secure nodes with `--public-address none` ran behind Debian's HAProxy 2.6, which ended TLS, served them under `/loom/` and spoke TLS to them. All of it shared three cores of a busy machine, with debug builds.

Each of the four clients had only the proxy's URL, and made 600 calls in 30 s, with a subscription and a mirror. The login service added a key at the start, and withdrew the old one at second 22. The room's node was killed at second 6, and the proxy was killed and started again at second 26.

The run was made twice, and passed twice. Every step counted once and in order, every client had every output, and each look at a mirror agreed with the stamps. The new key was refused before it was added, and the old one at the end.

| the longest wait of a call | Rust | TypeScript | Python | C# |
| --- | --- | --- | --- | --- |
| first run | 0.13 s | 0.25 s | 0.13 s | 0.16 s |
| second run | 0.13 s | 0.25 s | 0.12 s | 0.18 s |

The load is light. A crowd behind one proxy shares that address's limits until each connection has shown its token, and that was not run.
