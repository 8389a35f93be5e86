"""Starts a node on this machine, by the documented command line."""

import dataclasses
import os
import shutil
import subprocess
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class NodeCommand:
    program: Path | str
    name: str
    address: str
    peer_address: str
    seeds: Sequence[str]
    cores: int
    data: Path
    rollback_guard: Path
    """The folder that stands for the machine's memory. A node that finds it empty takes the machine for rebooted."""
    flags: Sequence[Path | str]
    variables: Mapping[str, Path | str]

    def start(
        self, log: Path, user: int | None = None, prepare: Callable[[], object] | None = None
    ) -> "subprocess.Popen[bytes]":
        """The node appends to `log`, and works in that file's folder. `prepare` runs in its process."""
        program = Path(shutil.which(self.program) or self.program).absolute()
        command = [program, "node", "--name", self.name, "--cores", str(self.cores)]
        command += ["--listen", self.address, "--peer-listen", self.peer_address, "--seeds", ",".join(self.seeds)]
        command += ["--data", self.data, *self.flags]
        with log.open("a") as output:
            return subprocess.Popen(
                list(map(str, command)),
                env={**os.environ, "LOOM_WITNESS_DIR": self.rollback_guard, **self.variables},
                cwd=log.parent,
                stdout=output,
                stderr=output,
                user=user,
                group=user,
                preexec_fn=prepare,
            )
