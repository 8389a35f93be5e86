# K130: the runner's players were more patient than real ones

2027-01-09 · clients · current

## How it showed
A model found it by reading (H31). With a call open, a player's own socket in the runner bore a second of silence. Loom's clients dial elsewhere after 0.3 s.

## Cause
Own sockets had timeouts of their own, and only shared links used the client's `Vigil`.

## Fix
Each own socket has a `Vigil`, and a `Haste` that outlives its connections. The two timeouts are gone.

## Test
`a_player_with_a_call_open_dials_elsewhere_as_soon_as_a_client_would`.

## Left
An idle own socket is still pinged after 5 s, where a client's is after one, and the runner never counts its network as strained. No crowd has been measured again, so the cost in dials is not known.
