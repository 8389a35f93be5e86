"""The checks. As scripts, they agree to restores in place, and to none of the harms that those can find."""

import os

os.environ["LOOM_RESTORE_IN_PLACE"] = "true"
