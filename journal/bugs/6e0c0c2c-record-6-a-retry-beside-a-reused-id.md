# record-6: a retry got `expired` beside a call that reused its id

2027-01-09 · retries · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A call was answered. Another came under its id, and the first one's retry came while that was open. Both got `expired`.

**Cause.** The gateway, and the engine too, took whichever call was open for the id's owner.

**Fix.** Only the record decides. The second call goes to its shard as a `Recall`, outside its client's pipeline. There it joins an open copy of itself, or gets its recorded outcome, or else `expired`. It is never run, so it can upset no order. Having it wait for the first would have needed a queue of its own, and could have applied it out of order at another home.

**Tests.** `a_retry_gets_its_outcome_while_another_call_with_its_id_is_open`; `record_retry_beside_reused_id` on real nodes. The judge of `record_all` no longer excuses it.

**Cost.** One more variant in the peer protocol.
