# What one caller can still do to others, and why

2027-01-09 · access · current

A model went through the open limits on callers, to fix those that need no new feature and refuse no plain use. [K42](../bugs/6e0c0c2c-K42-one-player-fills-pending-follow-ups.md) and
[K47](../bugs/6e0c0c2c-K47-controls-in-a-json-log.md) were such. The rest stay open. These reasons come from reading: nothing was built for them.

| Bug | Options, and why none was taken |
|---|---|
| K35: a refusal's stamp | A stamp ends in its shard's id, and begins with that shard's clock. A context that has moved has another shard than its absent sibling. Masking the id leaves the clock, and loses uniqueness. A guard reads state, so its refusal must keep its place in stamp order. A refusal without a stamp would change the protocol and four clients. |
| K35: `unavailable`, and time | Only a context's shard can run its guard. While that is down, `forbidden` would be a wrong and final answer for a player who is allowed. The other way, an absent name would have to be `unavailable` whenever any shard is, so that one failure would be everybody's. |
| K36: a hundred tokens | A retry record or a task can't be dropped without applying a call twice or losing work. So some number of subjects fills any finite room, and Loom can't tell them from as many players. Smaller quotas only raise the number, and refuse players with large results sooner. |
| K41: tasks that results start | [Either the bound is passed, or no task ever ends](../bugs/known-3-many-callers.md). Parking the result instead would stop a sound chain of payments until an operator acts. A quota on stored state needs to know whose state it is, which only the application does. |
| K44: handlers' time | It is spent on any shard, and rates are kept at the gateway. Replies would have to carry it, and it would need a price. That is a new limit, which would refuse applications whose players' events are heavy by design. |
| K44: empty entries | They make a refusal safe against a deposed leader or another build. Each comes from a call, and that is charged. |
| K39: a stranger behind a proxy | A token comes after the handshake, so until then the proxy's clients are alike. To tell them apart, the node must read the PROXY protocol from proxies that the operator names. That is a new feature. |
| K118: health checks in a flood | The check shares the kernel's queue and the node's files with the flood, ahead of [its own turn](../bugs/known-3-health-checks-in-a-flood.md). Only a port of its own removes that, and it is a new setting. The cause of the one failed run is still not known. |
