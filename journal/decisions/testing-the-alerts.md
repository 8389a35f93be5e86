# Testing the alerts

2027-01-01 · testing and measuring · current

`LoomSlowCalls` could never fire, and three of the board's queries were NaN. The histogram's last bound was `f64::MAX`, which
`prometheus-client` 0.26 writes as a number; only `f64::INFINITY` becomes `+Inf`. Another model found that by running Prometheus. Our
test had checked only that each name in the alerts appears on the page, and they all did.

The page was also OpenMetrics, where the help of `x_total` stands under `x`. The protocol promises Prometheus text, and
`promtool check metrics` found 23 counters without help. The page is now Prometheus text, version 0.0.4.

| way to test | would it have caught this? |
| --- | --- |
| Check the names, as before | No. |
| `promtool test rules` on series written by hand | No: whoever writes them writes `+Inf`. |
| Cause each fault on real nodes, and wait for its alert | Yes, but alerts wait for up to 15 minutes. |
| Scrape real nodes, and play made-up values on the series that were really scraped | Yes. **Chosen.** |

The test starts Prometheus with the shipped configuration, TLS and a token, against three nodes under load. Every query of the board must give
numbers. Each alert must stay silent on healthy values and fire on its cause, and an alert without a cause in the test fails it.
Last, real slow calls must make `LoomSlowCalls` pending. It needs Prometheus installed, so it is behind a feature that `.ci/run` turns on.

The test fails on the old page, even without `promtool check metrics`. Putting only `f64::MAX` back does not fail it, because the library's
encoder of Prometheus text adds a `+Inf` bucket by itself.

Grafana itself is not run, and neither is Prometheus 3.
