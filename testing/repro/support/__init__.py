"""What checks share. As scripts, they agree to restores in place, and to none of the harms that those can find."""

import os

os.environ["LOOM_RESTORE_IN_PLACE"] = "true"
# Many keep a backup's own cluster running, to compare the two.
os.environ["LOOM_RESTORE_AS_COPY"] = "true"
