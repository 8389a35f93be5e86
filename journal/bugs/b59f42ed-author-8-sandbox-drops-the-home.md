# author-8: A sandbox's typed call did not run at its home

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** An event with a `home` called `cx.send`. It passed as `sandbox.as_player(..).root().sign_up(..)`, and every cluster rejected it.

**Cause.** The sandbox admitted a player's typed call and dropped the home that this gave. It did not ask for the home of the tester's at all.

**Fix.** Both keep it. The manual says that follow-ups, timers and tasks are part of the state which such an event can't use.

**Tests.** `like_a_cluster::a_typed_call_runs_at_its_home` and `like_a_cluster::so_does_the_testers` in the `api` tests, and the check `sandbox_runs_a_players_event_at_its_home`.

**Cost.** A test that passed only in a sandbox now fails there too.
