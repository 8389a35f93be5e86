# dashboard-1: an open dialog went on saying that a node may be stopped

2027-01-10 · operators' tools · current

**Who found it.** A model that used the dashboard in a browser.

**How it showed.** After a drain, another node died. Twelve seconds later the dialog still said "n2 may be stopped", and stopping n2 then stopped every shard.

**The cause.** The verdict was part of the drain's answer, which the dialog keeps.

**The fix.** The answer only says what was done. The verdict comes from the latest `status`, as in the node's row, and is withheld while that is old or cut off. The other dialogs tell only what has happened.

**The cost.** For up to one poll after a drain, the dialog says not to stop the node yet.

**The test.** "an open dialog withdraws its word that a node may be stopped, once a shard needs that node", in the dashboard's suite. It fails with the programs of b59f42ed.
