# wire-11: a retryable end

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Two of three nodes restarted with clocks 15 s apart. A token came into dispute before it was renewed, and the node ended its subscriptions with `unavailable`. The TypeScript, Python and C# clients resumed, and the Rust client gave up.

**Cause.** `Watches::handle_message` in `crates/client/src/hub/watches.rs` looks at whether a refusal is retryable, but not whether an end is.

**Fix.** An end is asked whether it may be retried, as a refusal is. Mirrors already had one rule for both.

**Tests.** `wire_rust_subscription_ends_at_a_retryable_error`, and the script "a subscription that ends with a retryable error resumes", for all four clients.

**Cost.** None.
