# Real processes for `up`, the benchmark and the tests

**The problem.** Fault tests need to kill, pause and restart nodes, and a test that is itself killed must leave nothing running. One package serves `up`, `bench`, `demo` and the tests, so
that what users run is what is tested.

**Ending children.** A signal handler does nothing on SIGKILL. A pipe that children watch needs code in each child, and a paused child cannot read it. The kernel's parent-death signal
covers both, but it fires when the forking *thread* ends, and Go retires threads. So each child is started and awaited on a locked thread of its own. That thread's CPU set is inherited too, which gives
pinning before the child's runtime counts its cores, with no `taskset`.

**Ports.** Asking the kernel for port 0 gives one from the range of outgoing connections, where any connection can take it while its node is down in a fault test. Ports are drawn from below that range
and kept in the folder. I thought that this settled it, but clusters started in parallel still failed with "address in use". The probe that checks a port now holds the fork lock, since a child that is being
forked briefly holds a copy of every socket, the probe's among them.

**Restarting without a refusal.** Control's picture of a node can be over a second old, so after a quick restart the cluster may still look settled, and "settled" says nothing of control members. The rolling
restart therefore waits for the node's own `/ready`, and then for every node to be up. A node opens its HTTP port only after it has read its disk: a closed port sends a client to the next router at once,
where an open one would hold it. The test runs the real script over five nodes under six writers, and allows no answer but 204.

**One settings file is a hazard.** Any flag can come from the environment or a file. A file written for `init` would then have made a plain `wattshed settings` reset the retention, and an exported
`WATTSHED_URL` would have aimed `bench` at a real cluster. Those flags are taken only from the command line.
