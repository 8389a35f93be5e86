# A zero lost its sign in C#

2027-01-09 · clients · current

**Who found it.** A model that tested the clients.

**How it showed.** Under Mono, the argument `-0.0` was sent as `0`.

**Cause.** Mono formats it so, and the check that the digits lead back to the number compared by value.

**Fix.** The client writes that number itself.

**What is left.** TypeScript still sends `-0` as `0`, as `JSON.stringify` does. It has one type of number, and `Math.round(-0.2)` is `-0`. Written with its sign, that is a float, which an event with an integer argument would refuse.

**Tests.** In the clients' suite, "a zero keeps its sign" failed for C#.
