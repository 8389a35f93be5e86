# live-9: withheld outputs got a player closed as `overloaded`

2027-01-09 · outputs and mirrors · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A player subscribed from before 20,000 whispers to another. The live outputs after them were charged to his rate.

**Cause.** The connection was told how many past outputs there were, and charged the next so many that it sent.

**Fix.** The gateway tells it of past outputs as it gives them out.

**Tests.** `a_player_is_charged_only_for_the_past_outputs_that_it_gets`; `live_withheld_outputs_are_charged` on real nodes.

**Cost.** One comparison for each batch and subscriber.
