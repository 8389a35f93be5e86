"""Stray files, shared places for backups, pipes and empty variables."""

import os
import shutil
import signal
import subprocess
import time

import marks
from lab import check, outcome, poll, require
from support.consumers import consumer_with
from support.elastic_cluster import TOWNS, Load, Towns, whole


def with_stray(make, size=1, tolerate=0, how=signal.SIGTERM):
    """Something leaves files in each data directory during play. Later the nodes restart."""
    with Towns(size, tolerate) as cluster, Load(cluster) as load:
        for node in cluster.nodes:
            make(cluster.data(node))
        time.sleep(2)
        cluster.stop_all(how)
        cluster.start_all()
        if not cluster.heals(15):
            lines = [line for line in cluster.log(0).splitlines() if "INFO" not in line][-3:]
            aside = [it.name for it in cluster.data(0).glob("set-aside/*")]
            return (
                False,
                (
                    f"no service after the restart, {len(cluster.live())} nodes run, set aside: {aside}: "
                    f"{' '.join(lines)[-700:]}"
                ),
            )
        return whole(cluster, load, most_wait=20)


@check
@marks.timed
def field_usual_stray_files(control):
    """Other programs leave their usual files in every folder of the data directory. The node must restart."""

    def make(data):
        for folder in [] if control else [data, data / "log", data / "pages", *(data / "pages").iterdir()]:
            (folder / "lost+found").mkdir(mode=0)
            for name in (
                ".DS_Store",
                "._0000000000000001.raftlog",
                ".nfs00000000012345",
                "core.1234",
                "0000000000000001.raftlog.bak",
            ):
                (folder / name).write_bytes(b"stray")

    return with_stray(make)


def copy_of_the_log(name):
    def make(data):
        newest = max((data / "log").glob("*.raftlog"))
        shutil.copy(newest, newest.with_name(name.format(newest.stem)))

    return make


@check
@marks.timed
def field_copy_of_a_log_file(control):
    """A copy of the newest log file lies beside it, with the name that a file manager gives it."""
    return with_stray(copy_of_the_log("{}.raftlog.bak" if control else "{} (copy).raftlog"))


@check
@marks.timed
def field_copy_of_a_log_file_at_all_nodes(control):
    """A script leaves a copy of the newest log file beside it at all five nodes. The cluster must restart."""
    return with_stray(copy_of_the_log("{}.raftlog.bak" if control else "{}.bak.raftlog"), 5, 2)


@check
@marks.timed
def field_stray_file_with_an_accent(control):
    """Somebody leaves a note in the log's folder. Its name has a letter of two bytes at the sixteenth."""
    name = "Bitte niemals loeschen.txt" if control else "Bitte niemals l\u00f6schen.txt"
    return with_stray(lambda data: (data / "log" / name).write_text("x"))


@check
def field_backups_of_a_fork_in_the_same_place(control):
    """A staging fork inherits the job that takes backups. Production is lost, and is restored from its own place."""
    with Towns(1, 0) as cluster:
        place = cluster.folder / "backups"
        cluster.open_towns()
        cluster.stop_all()
        shutil.copytree(cluster.data(0), cluster.folder / "staging")
        fork = [cluster.program, "fork", "--data", cluster.folder / "staging", "--label", "staging"]
        subprocess.run(fork, check=True, capture_output=True)
        for data, text in (("n0", "production"), ("staging", "staging")):
            cluster.settings[0]["data"] = data
            cluster.take_id()
            cluster.start(0)
            cluster.await_health()
            cluster.do(TOWNS[0], "store", {"key": 1, "text": text})
            code, said = cluster.loom(
                "backup", "--to", cluster.folder / data / "../other" if control and data == "staging" else place
            )
            if code != 0 or "warning" in said:
                return data == "staging", f"the backup of {data} said: {said}"
            cluster.stop_all()
        cluster.take_id()
        cluster.settings[0]["data"] = "new"
        cluster.start(0)
        require(poll(lambda: cluster.status(0), 10), "the new node did not start")
        code, said = cluster.loom("restore", place, "--tolerate", "0", limit=60)
        found = code == 0 and outcome(cluster.call(TOWNS[0], "blob", {"key": 1}))
        series = len(list(place.iterdir()))
        return (
            found != "staging" or "warning" in said,
            f"{series} series; the restore ended with {code}, and gave the data of {found}: {said}",
        )


@check
def field_feed_into_a_loader_that_fails(control):
    """The loader can't reach its database, and ends after a second without reading a byte."""
    return consumer_with("| (sleep 1; cat)" if control else "| (sleep 1; false)")


@check
def field_feed_into_head(control):
    """The reader takes ten of a hundred records, and ends. The consumer's next run must get the others."""
    return consumer_with(
        "| cat" if control else '| while read -r line; do echo "$line"; ((++n < 10)) || break; sleep 0.05; done'
    )


@check
def field_empty_variable_hides_the_clusters_id(control):
    """The id is in node.toml. A template also sets LOOM_CLUSTER, to nothing. The machine is then set up anew."""
    variables = {}
    with Towns(1, 0, environment=lambda *_: variables) as cluster:
        cluster.open_towns()
        (cluster.folder / "node.toml").write_text(f'cluster = "{cluster.status(0)["cluster"]}"\n')
        variables |= {"LOOM_CONFIG": cluster.folder / "node.toml"} | ({} if control else {"LOOM_CLUSTER": ""})
        cluster.stop_all()
        shutil.rmtree(cluster.data(0))
        cluster.take_id()
        cluster.start(0)
        require(poll(lambda: cluster.status(0), 10), "the node did not start")
        code = poll(lambda: (it := cluster.http(0, "/v1/init", {"tolerate": 0})[0]) in (200, 409) and it, 10)
        books = outcome(cluster.call(TOWNS[0], "books", limit=3))
        return code != 200, f"`init` got {code}, and a town that was there: {books}"


@check
def field_variable_can_not_turn_insecure_off(control):
    """node.toml has `insecure = true` from development, and production sets LOOM_INSECURE=false."""
    with Towns(1, 0) as cluster:
        cluster.stop_all()
        (cluster.folder / "node.toml").write_text("" if control else "insecure = true\n")
        command = [
            cluster.program,
            "node",
            "--config",
            cluster.folder / "node.toml",
            "--name",
            "x",
            "--data",
            cluster.folder / "x",
            "--cores",
            "1",
        ]
        command += [
            "--listen",
            "{}:{}".format(*cluster.address(0)),
            "--peer-listen",
            cluster.peer_address(0),
            *cluster.flags,
        ]
        variables = {"LOOM_INSECURE": "false", "LOOM_WITNESS_DIR": cluster.folder / "witness0"}
        try:
            said = subprocess.run(command, env=os.environ | variables, capture_output=True, timeout=2).stderr
        except subprocess.TimeoutExpired as running:
            said = running.stderr or b""
        return b"secure=false" not in said, said.decode()[-200:]
