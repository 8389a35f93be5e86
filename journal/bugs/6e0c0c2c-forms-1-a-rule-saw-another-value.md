# forms-1: an access rule saw another value than its handler

2027-01-09 · arguments · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** A player's binary call passed `allow = !to.contains_key(&None)`, and the handler got the key `None`. Another passed `price > 0.1`, and the handler got 0.1. Both had a second argument with the key `"5"` for a number.

**Cause.** The fix of [wire-3](6e0c0c2c-wire-3-keys-that-are-not-strings.md) read all arguments as JSON if one did not fit as MessagePack. A rule decodes only those that it names, so it met no misfit. The key `"null"`, a single and a key of bytes mean different values in the two readings.

**Fix.** Each argument falls back by itself. Having rules decode all arguments was rejected: in a rollout the gateway's build may not know the one that does not fit.

**Tests.** `a_binary_argument_means_the_same_whatever_others_are_decoded`, and the check `forms_rule_sees_another_value`.

**Cost.** Such a call is decoded once more for each argument that does not fit. Other calls pay nothing.
