"""The record: a folder of files with one JSON object a line, each with its `kind`.

| kind | is |
| --- | --- |
| `run` | the run's settings |
| `event` | a `call`, each of its `copies`, `errors` and failed `dials` as [time, node, ...], and its final `reply` if one came |
| `again` | the answer to a call that was repeated after its final reply |
| `silence` | a call that a node left unanswered for a long time while it answered pings |
| `stream` | a subscription, or what it brought |
| `mirror` | a mirror's stamp and a digest of its view after one update, or the error that ended it |
| `status`, `placement`, `move` | what the operator's calls said |
| `fault` | what was done to which nodes, from when until when; each time may really be up to `slack` later |
| `probe` | a single question, the answer that the documents give, and the one that came |
| `subscription`, `hoard`, `closing` | the caravan's: one subscription from start to end; one climb to the bound on retry records; all diaries and dead letters |
| `machine` | how long a flush took, or how late a sleeper woke, where the nodes ran; evidence, which no check reads |

Times are seconds on the checker's clock, so all its processes must run on one machine.
"""

import json
import pathlib

from .wire import encode

KINDS = "run event again silence stream mirror status placement move fault probe subscription hoard closing machine"


class Recorder:
    def __init__(self, folder, name):
        self.file = open(pathlib.Path(folder) / f"{name}.jsonl", "a", buffering=1)

    def note(self, kind, **fields):
        self.file.write(encode({"kind": kind, **fields}) + "\n")


def load(folder):
    """The record's lines, by kind."""
    record = {kind: [] for kind in KINDS.split()}
    for path in sorted(pathlib.Path(folder).glob("*.jsonl")):
        with open(path) as file:
            for line in file:
                entry = json.loads(line)
                record[entry.pop("kind")].append(entry)
    return record
