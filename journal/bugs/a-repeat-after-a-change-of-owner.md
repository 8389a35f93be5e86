# The dashboard repeated a call after a change of owner

2027-01-09 · monitoring · current

The page kept a call's id under its path. If the reply was lost and the context then changed owner, the page followed it with an empty form, and the same call got a new id.
A test in `dashboard/test/operate.test.ts` loses two replies in that way, and its letters arrived twice.

The old id can't go to the new path, since a retry must repeat its call unchanged. So the form now outlasts the change of owner, and retries at the old path.

After a reload the page has no trail, and forwarding addresses expire. Keeping ids under the kind and name alone would give a namesake another context's outcome.
So if the same call is open at another path of that kind and name, the form sends nothing. It offers to ask for that call's outcome, or to start a new event.
