# known-8: a follow-up lost its way behind 16 namesakes, or chased its receiver for ever

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
Two scripts of the simulator, in `follow_ups.rs`. In one, twenty namesakes left an address after the receiver had, and the follow-up was rejected within the retry window. In the other,
the receiver changed owner just ahead of each sending, and the follow-up was neither applied nor reported, and held up those behind it.

## Causes and fixes
- **An address kept its last 16 earlier forwarding addresses in one cell.** Now each has a cell, under the id of its context's journey, and only the sweep removes it, after the retry window.
- **A chase had no end.** A follow-up now counts its redirects, and notes when it had the first. After a retry window and at least 16 redirects, the next one ends it as a rejection. A redirect is the recorded
  proof that it was not applied at that address, and it has not been sent to the next. So it goes to `#[on_rejected]` or becomes a dead letter, like any other.

To catch such a receiver is not possible. A sending learns of an address only once the context has gone there, so a context that moves on within each trip is always one step ahead. Only something that the context
carries could make it wait, and that would have to catch it first.

## Test
`one_finds_its_way_past_an_address_that_twenty_namesakes_have_left` and `one_whose_receiver_never_rests_ends_after_a_retry_window`, which were expected failures.

The second asked for an end within a minute under a retry window of ten, for which the follow-up is promised to go after its receiver. It now has a window of 20 s and the same minute, and
also fails if the follow-up is given up within the window.

## Cost
- **Memory and disk.** A cell for each context that left an address to another within the window, as for the retry records of the events that moved them.
- **Format.** Both cells changed within format 5 and layout 4. The old ones are read.

## A second opinion
The old test did ask for what the promise forbids, so it had to change. But the new one was less strict in two ways: nothing ran under the default window, and now that a chase can end, a dead letter also satisfied the control.
The control has its old window again and must end in a receipt. The chase must end in one dead letter and no receipt, both under 20 s and within a minute of the default window.

By reading, a follow-up that is given up has not been sent to the next address, since a redirect is committed before it is followed. Nothing broke.

That change of `ends_behind` was read by a third, and is stricter than both earlier forms. It keeps the seed, the hops and the rounds, and asks for exact counts where either ending passed. Only the first form's minute under the default window is gone, which the promise forbids.
