# libs-2: `callFollowing` sent what its arguments had become

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `libs_following_arguments`: three calls that reused one object were applied with the last one's arguments.

**Cause.** Each hop encoded the caller's object anew. So did Python's `call_following`.

**Fix.** TypeScript encodes a call once, and Python copies the arguments. Rust encoded once already, and the `Json` of C# can't change.

**Tests.** "a call that follows its context sends the arguments that it was made with" in `client.test.ts`, which failed before. Python's copy has no test.

**Cost.** One copy of the arguments in Python.
