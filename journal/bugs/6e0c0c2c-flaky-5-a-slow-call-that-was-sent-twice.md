# flaky-5: a test counted one slow call, and the command had sent two copies

2027-01-10 · tests · current

**Who found it.** A model, by repeating the test on a busy machine.

**How it showed.** `the_context_with_a_few_slow_events_comes_first_and_each_event_is_counted` twice read "The 2 slow calls on record", both with one id.

**Cause.** The test was wrong. Its handler holds the only lane for 300 ms, which is just as long as a hasty client bears silence. The command then rightly sends the call again, and `why` lists each copy that was slow.

**Fix.** The test sends that call once, over HTTP. It also waits until `top` has seen the slow booth's timer, since its earlier waits could be met by the quick booth's alone. Its assertions are unchanged.

**Tests.** That test. Side by side, the old one failed 2 of 121 runs, and the new one none of 120.

**Cost.** None.
