//! Who is in the cluster, and where copies and contexts should live.
