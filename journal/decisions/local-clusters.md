# Local clusters that leave nothing behind

2027-01-01 · testing and measuring · current

**The problem.** Tests, the demo and the runner start node processes, pause them, and are themselves killed. Whatever
is left over holds cores, disk and ports, and spoils the next measurement. Many clusters also start at once.

**Cleaning up.** `Drop` does not run on Ctrl-C, and a signal handler does not run on `kill -9`. Linux's parent-death
signal would end the nodes, but it follows the *thread* that started them, needs unsafe code, and removes no file. So
each cluster has a janitor: a three-line shell that waits for the end of a pipe which only the owner holds, then kills
the nodes' process group and removes their folders. It is the only path, so every test exercises it. It does not cover
a kill of the janitor too, as when a container is stopped.

**Ports.** Binding port 0 and closing it leaves a race, and loses the port whenever the node is down: another test's
outgoing connection may take it. Ports are instead drawn from below the kernel's range for outgoing connections, and
claimed for the cluster's life by holding the UDP port of the same number.

**Cuts** are made inside the nodes (`--allow-faults`), not with firewall rules. That needs no root and can leave no rule
behind. The price is that TCP's own behaviour in a partition is not exercised on one machine.

Nothing here was chosen by measurement.
