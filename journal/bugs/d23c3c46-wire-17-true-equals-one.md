# wire-17: true equals one

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A visible JSON value changed from 1 to `true`. The TypeScript and C# listeners heard of it, and the Python one did not.

**Cause.** `_differences` and `Mirror.__aiter__` in `clients/python/loom_client/_mirror.py` compare with `!=`, to which `True` and 1 are the same.

**Fix.** A comparison of its own tells booleans from numbers, at any depth.

**Tests.** `wire_listener_misses_a_change_of_type`.

**Cost.** A changed value is compared in Python, and no longer by the interpreter's `==`.
