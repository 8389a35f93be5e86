# deploy-10: a refused build had converted the data directory

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The node said to start the previous build, which then could not read the directory.

**Cause.** Opening a directory raised its format, long before the build was judged.

**Fix.** On a directory of an earlier format, a node first reads its saved schemas as a rescue does, which changes nothing, and judges its build by them. Raising the format only once the node is let in was rejected, since it must write its log to hear of that.

At first a node without room for that warned and went on. Now it exits, and changes nothing.

A build can still be refused after the conversion if only a deploy that the node has missed speaks against it. That takes nothing away. The refusal comes from nodes of this release, with which the previous build could not talk either, and the cluster's own build starts on the directory.

**Tests.** `reach::a_refused_build_does_not_convert_the_data_directory`, and the check `deploy_refused_after_release`.

**Cost.** The first start after an upgrade copies the log once. A node with a full disk can't be upgraded until it has room.
