# dashboard-6: smaller untruths of the dashboard

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The report that listed them was not kept.

**Cause.** Reading found two. A large cluster's squares were coloured by figures that were missing or old, and the drain's dialog said that all replicas would move.

**Fix.** A square without a fresh figure has the colour of the unknown, and the dialog says which replicas move. Whether these are the reported ones can't be known.

**Tests.** None of their own.

**Cost.** None.
