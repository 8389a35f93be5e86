# Faults of calls and values that stay open

2027-01-09 · clients · current

A model went through these known issues again. One fix was built, and undone.

## TypeScript's `-0` (clients-13)

The client was made to write `-0`, by one line in `stringify`. `shown_typescript_drops_a_zeros_sign` then passed. But a call that gave `-0` for a `u64` got `bad_request` from a real node, and `Math.round(-0.2)` is such a value.
Nodes could be taught to read it as an integer, but not within a `serde_json::Value` or a buffer of Serde's that Loom does not guard. Programs that work today would break there, which is worse than the bug. A true fix needs the schema in the client at run time.

## Only reasoned about

Nothing was built for these, and only late-1 and K14 are held to be impossible. [K140](d23c3c46-K140-a-call-without-an-id.md), [pipe-3](6e0c0c2c-pipe-3-closed-subscriptions-still-count.md) and [late-1 for bans](6e0c0c2c-late-1-a-late-ban-or-rule.md) have been fixed since.

| Bug | What a fix would take | Test that is expected to fail |
|---|---|---|
| late-1, without `version` | A late lift and a new one are the same bytes. Only refusing both would do, which breaks released scripts. | `shown_late_lift_without_a_version` |
| K14 | A retry under another subject is the same bytes as another caller's first call. | `shown_retry_*` |
| K140 | The node could retry under the id that it has made, until it has the outcome. It would then no longer answer within 5 s. A retryable error would get the call applied twice. | `shown_call_without_an_id` |
| K16 | Each call would need a record at a shard that its client's name selects, and so a commit across shards. | `shown_id_reused_at_another_home` |
| forms-5 | A digest that knows the arguments' types, beside the stored ones. | `forms_retry_in_the_other_encoding` |
| A `bigint` typed as `number` | `number \| bigint` is one line in the generator. Sums of any 64-bit field then stop compiling, in the examples too. | `an_integer_that_may_arrive_as_a_bigint_is_typed_so` |
| types-6 | Serde's buffer has rounded the number before the tag comes. Keeping the text would parse it again at each level, [which once held a node](6e0c0c2c-forms-4-nested-tags-held-a-node.md). | `shown_wide_number_before_its_tag` |
| pipe-3, before the confirmation | Answers don't name their request. A client that withdraws early must hold back that context's next request until it knows that no answer is on its way. | `a_subscription_that_is_given_up_unconfirmed_is_withdrawn_before_the_next_is_asked_for` |
| K39 | Evicting an address's silent connections would pass the check. A stranger who dials again and again would still use up the address's rate. Evicting the oldest would have a crowd behind one proxy evict its own handshakes. | `shown_stranger_behind_a_proxy` |
