# The work after b59f42ed that CI refused

2027-01-10 · patches · not merged

CI refused two submissions after b59f42ed. The first had filled the disk, and in the second one reproduction failed (`waves_by_zone`).
Their commits are gone, but the last tree, 76277daa, came back as one change. These patches are that change, cut by folder:

    git checkout b59f42ed && git apply --whitespace=nowarn PATH/TO/*.patch

Together they give the tree a0b6ea3043a47fe8588b8ab9e3274508fe82884f. No patch builds by itself, since each feature spans several.

| what they hold | what becomes of it |
| --- | --- |
| Features: handlers in TypeScript, a C++ client, upgrades node by node, the online rescue, reverts, exports, traces, staff's rights, frames and receipts | They wait. |
| Speed: the scattered failover, a balancer that holds still when the cluster is full, and smaller costs on a call's path | It may be taken piece by piece. `14-journal.patch` has the figures. |
| Fixes and their tests | They are taken where the bug is in b59f42ed too. |
| Fixtures of "format 10" | A build that was never released wrote them, so they are not used. Their tests are, with files that b59f42ed wrote. |
