//! One copy of a shard: its Raft log and its committed pages.
