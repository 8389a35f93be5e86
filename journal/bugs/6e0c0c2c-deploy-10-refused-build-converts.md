# deploy-10: a refused build had converted the data directory

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The node said to start the previous build, which then could not read the directory.

**Cause.** Opening a directory raised its format, long before the build was judged.

**Fix.** On a directory of an earlier format, a node first reads its saved schemas as a rescue does, which changes nothing, and judges its build by them. Raising the format only once the node is let in was rejected, since it must write its log to hear of that. A build can still be refused after the conversion if only a deploy that the node has missed speaks against it.

**Tests.** `reach::a_refused_build_does_not_convert_the_data_directory`, and the check `deploy_refused_after_release`.

**Cost.** The first start after an upgrade copies the log once. Without room for that, the node warns and goes on.
