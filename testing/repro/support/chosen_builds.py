"""A cluster of a program that holds several builds, of which `RETIRED_BUILD` chooses one."""

import os

from lab import CommandedCluster, require


class ChosenBuilds(CommandedCluster):
    def __init__(self, program, build):
        os.environ["RETIRED_BUILD"] = build
        super().__init__(
            program, size=3, tolerate=1, environment=lambda *_: {"RETIRED_BUILD": os.environ["RETIRED_BUILD"]}
        )

    def deploy(self, build):
        """Asks `loom check-build`, and rolls the build out if that passes it. Returns whether it did, and keeps its
        words in `said`."""
        running, os.environ["RETIRED_BUILD"] = os.environ["RETIRED_BUILD"], build
        code, self.said = self.command("check-build", self.program)
        if code != 0:
            require("can't take over" in self.said, f"`check-build` ended with {code}: {self.said}")
            os.environ["RETIRED_BUILD"] = running
            return False
        self.restart_one_by_one()
        return True

    def refusal(self):
        return "`check-build` refused it: " + self.said.splitlines()[1].strip(" -")
