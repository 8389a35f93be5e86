# libs-4: after a restore, `reflect` returned too soon

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `reflect` returned while the mirror still showed the old cluster's view.

**Cause.** It compared the new cluster's stamp with the old one's, which was higher.

**Fix.** A copy's stamp counts only while the request that brought it is alive. Otherwise `reflect` waits for the next update. The Rust client has only `sync`, which compares no stamps.

**Tests.** "a stamp from before a lost connection may be another cluster's, and shows no event" in the clients' common suite; `libs_reflect_after_restore` on real nodes.

**Cost.** None.
