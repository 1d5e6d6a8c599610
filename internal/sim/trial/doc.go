// Package trial holds the tests that run whole clusters in the simulator. A trial draws a cluster, a workload
// and a series of faults from one seed, holds every answer against its own record of what clients sent, and
// then requires the cluster to recover. docs/testing.md says how to run and replay trials.
package trial
