# paths-1, paths-2, P114: paths of over 700 bytes got the wrong answers

2027-01-02 · events · current

**How it showed.** An operator's `move` got a 503, which says to repeat it. A rule took a target of 1 MB, to be gossiped and saved for good. A client's call got `bad_request`, though the protocol makes any path of legal segments a name.

**Cause.** The only bound was in the gateway's routing, and an operator's call reports any error from there as `unavailable`.

**Fix.** Every path and target in an operator's call is held to `PATH_BYTES` where it is read, with a 400. A client's call to a longer path goes to an address that can hold no context, under the reserved kind `loom.path`.
There it is rejected with `no_such_context`, stamped and remembered, like a call to any other name without a context. Subscriptions and mirrors gave that code already.

**Tests.** `every_path_is_held_to_the_limit`, and `interface::a_path_of_any_length_is_a_name_though_no_context_lives_at_a_very_long_one`.

**Cost.** The rejection's message names the stand-in, and not the whole path.

**What remains.** No context can be created at such a path, and a call whose arguments name so long a home is still a `bad_request`. A path is a key of at most 1,023 bytes in every shard's map, and bounds the nesting of a parcel.
To lift that needs a new format on disk, and was not tried.
