# client-2: with one host name for all nodes, a client dialled only its cut-off node

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A client's only address was a name with five addresses. Its node was cut off, and the call had no outcome after 30 s, in all four libraries.

**The cause.** The address that had worked last always got the head start, and a cut-off node says `hello` at once.

**The fix.** A dial that looks for another node begins with the address that was dialled longest ago. That also moves a subscriber whom its node has sent away. `loom` and the Rust `Operator` had the same fault, and now ask each node of a name until one is in touch.

**The cost.** A reconnection may first try an address that is dead, which takes 0.25 to 1 s for each. A browser chooses among a name's addresses by itself, so this does not help it.

**The tests.** `name_calls_stay_at_a_cut_off_node`, and in the clients' suite "so are three under one name", "a name's next node is dialled when one sends its subscriber away" and "`loom` asks a name's nodes until one is in touch".
