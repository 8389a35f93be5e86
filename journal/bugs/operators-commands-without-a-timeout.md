# Operators' commands waited for ever for a machine that had lost power

2027-01-02 · clients · current

## How it showed
By reading: `loom move`, `loom drain` and every other `POST` had no limit, and neither had `loom find`.

## Cause
A drain takes as long as it takes, and a machine that loses power closes no connection.

## Fix
While a `POST` is open, its node is probed every second on other connections. After 15 s without any answer the request fails with
`NoAnswer`, which says that it may have taken effect. `loom find` has `--timeout`, as `loom call` does.

## Test
`an_operators_request_ends_when_its_node_falls_silent`, which fails without the fix. The timeout of `find` has no test.

## Cost
One small request a second during a long command. Behind a load balancer the probes may reach another node, and then prove nothing.

## A second opinion
Its test passes. It was read, and not attacked further.
