package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

type benchFlags struct {
	fleet      *fleet.Config
	run        bench.Config
	connection *connection

	// The rest describe the local cluster.
	localSet         *pflag.FlagSet
	local            local.Config
	cluster          *clusterFlags
	cpus, routerCPUs string
	unsampled, keep  bool
	killAt, killFor  time.Duration
	pageCache        int64
}

// addFleetFlags adds the flags that decide which ids the fleet has.
func addFleetFlags(set *pflag.FlagSet) *fleet.Config {
	c := new(fleet.Defaults())
	set.IntVar(&c.Meters, "meters", c.Meters, "size of the fleet")
	set.Uint64Var(&c.Seed, "seed", c.Seed, "decides every id, value and delay")
	set.BoolVar(&c.Scattered, "scattered", false, "use ids that say nothing about a meter's region")
	set.IntVar(&c.IDBytes, "id-bytes", c.IDBytes, "length of an id")
	set.StringVar(&c.IDPrefix, "id-prefix", "", "goes before every id, to keep runs on one cluster apart")
	set.IntVar(&c.BatchPoints, "batch", 0, "points in a request (default collectors' traffic: uneven senders that flush about 100 every second)")
	set.Float64Var(&c.HeatShare, "heat-share", c.HeatShare, "share of the meters in the region that has the heatwave")
	return c
}

func addTrafficFlags(set *pflag.FlagSet, c *fleet.Config) {
	set.DurationVar(&c.Duration, "duration", c.Duration, "how long the fleet reports")
	set.DurationVar(&c.Interval, "interval", c.Interval, "time between a meter's reports")
	set.DurationVar(&c.HeatAt, "heat-at", 0, "when the heatwave starts (default a third of the duration)")
	set.DurationVar(&c.HeatFor, "heat-for", 0, "how long the heatwave lasts; 0s for none (default a third of the duration)")
	set.DurationVar(&c.SurgeAt, "surge-at", 0, "from then on the whole fleet reports three times as often")
	set.Float64Var(&c.AlignedShare, "aligned-share", 0, "share of the collectors whose meters are all stamped on the same instants")
	set.Float64Var(&c.LateShare, "late-share", c.LateShare, "share of the meters whose reports come late")
	set.DurationVar(&c.MaxDelay, "max-delay", c.MaxDelay, "how late, but well inside the cluster's late window")
	set.Float64Var(&c.ReplayShare, "replay-share", c.ReplayShare, "share of the batches that are sent twice")
	set.DurationVar(&c.Jitter, "jitter", 0, "move each stamp by up to this much either way")
	set.BoolVar(&c.Shuffle, "shuffle", false, "give each batch's lines a random order (default true without --batch)")
	set.BoolVar(&c.LongDecimals, "long-decimals", false, "send values of 16 or 17 digits")
	set.Var((*duration)(&c.Backlog), "backlog", "a tenth of the collectors deliver this much held-back data, such as 6h")
	set.DurationVar(&c.BacklogAt, "backlog-at", 0, "when they start to (default a third of the duration)")
	set.DurationVar(&c.BacklogDrain, "backlog-drain", 0, "they take at least this long (default as fast as the cluster takes it)")
	set.BoolVar(&c.BacklogByMeter, "backlog-by-meter", false, "they send it meter by meter, and not in order of time")
	set.BoolVar(&c.BacklogResent, "backlog-resent", false, "they then send all of it again, in other requests")
	set.TimeVar(&c.Start, "start", time.Time{}, []string{time.RFC3339}, "when to start, in RFC 3339; all shards need the same")
}

func addBenchFlags(cmd *cobra.Command) *benchFlags {
	set := cmd.Flags()
	set.SortFlags = false
	f := &benchFlags{fleet: addFleetFlags(set), run: bench.Config{Shard: fleet.Whole}}
	addTrafficFlags(set, f.fleet)
	r := &f.run
	set.Var(&r.Shard, "shard", "be generator i of n, counting from 0")
	addCompressionFlags(set, &r.Client)
	set.IntVar(&r.Connections, "connections", 0, "requests that may be in flight (default one for each collector up to 8000, or 256 with --batch)")
	set.BoolVar(&r.Pooled, "pooled", false, "share a pool of connections to each router, as a proxy does (default true without --batch)")
	set.BoolVar(&r.UnevenRouters, "uneven-routers", false, "give the nth router an nth of the first one's connections")
	set.BoolVar(&r.Saturate, "saturate", false, "send the last --duration of readings as fast as the cluster takes them")
	set.DurationVar(&r.Warmup, "warmup", 0, "leave this much of the start out of the waits")
	set.DurationVar(&r.Settle, "settle", 0, "count the servers' CPU time for this long after the writes")
	set.Float64Var(&r.QueryRate, "queries", 50, "checked queries a second, over all shards")
	set.Float64Var(&r.Speed, "speed", 0, "with a short --interval, queries reach back so many times less far")
	set.DurationVar(&r.ReshapeEvery, "reshape-every", 0, "ask for a split, a move, a merge or a move of 200 partitions this often")
	set.Float64Var(&r.AuditShare, "audit-share", 1, "share of the meters and partitions that are read back")
	set.Float64Var(&r.Cores, "cores", 0, "cores that the servers have, for the figure a core (default as many as --server-cpus)")
	f.connection = addConnectionFlags(cmd)
	url := set.Lookup("url")
	url.DefValue, url.Usage = "[]", "routers of a running cluster, which keeps the simulated points"
	f.addLocalFlags(cmd)
	return f
}

func (f *benchFlags) addLocalFlags(cmd *cobra.Command) {
	set := cmd.Flags()
	f.localSet = pflag.NewFlagSet("local", pflag.ContinueOnError)
	f.localSet.StringVar(&f.local.Dir, "dir", "", "existing `folder` under which the local cluster lives (default the temporary folder)")
	f.localSet.StringVar(&f.local.Binary, "program", "", "another build of wattshed, which the local cluster runs (default this one)")
	f.localSet.IntVar(&f.local.Stores, "stores", 3, "stores of the local cluster")
	f.localSet.IntVar(&f.local.Routers, "routers", 1, "routers of the local cluster")
	f.localSet.StringVar(&f.cpus, "server-cpus", "", "run the local cluster only on these CPUs, such as 0-7")
	f.localSet.BoolVar(&f.local.CPUEach, "cpu-each", false, "deal those CPUs out, so that each process has one")
	f.localSet.StringVar(&f.routerCPUs, "router-cpus", "", "let the routers share these other CPUs instead")
	f.localSet.DurationVar(&f.local.ClockSpread, "clock-spread", 0, "let the clocks of the local cluster differ by up to this much")
	f.localSet.BoolVar(&f.local.Secure, "secure", false, "give the local cluster TLS and tokens")
	f.localSet.BoolVar(&f.unsampled, "unsampled", false, "start the local cluster with no sample of the fleet's ids")
	f.localSet.DurationVar(&f.killAt, "kill-at", 0, "kill a store of the local cluster at this time")
	f.localSet.DurationVar(&f.killFor, "kill-for", 20*time.Second, "how long that store stays down")
	f.localSet.Int64Var(&f.pageCache, "page-cache", 0, "keep the local cluster's files within so many `bytes` of the page cache (default no limit)")
	f.localSet.BoolVar(&f.keep, "keep", false, "keep the local cluster's data and logs")
	set.AddFlagSet(f.localSet)
	f.cluster = addClusterFlags(cmd)
	f.localSet.AddFlagSet(f.cluster.set)
}

// complete fills in the defaults that depend on other flags, and checks the whole.
func (f *benchFlags) complete(cmd *cobra.Command) (err error) {
	given, c := cmd.Flags().Changed, f.fleet
	for name, value := range map[string]*time.Duration{"heat-at": &c.HeatAt, "heat-for": &c.HeatFor, "backlog-at": &c.BacklogAt} {
		if !given(name) {
			*value = c.Duration / 3
		}
	}
	for name, value := range map[string]*bool{"shuffle": &c.Shuffle, "pooled": &f.run.Pooled} {
		if !given(name) {
			*value = c.BatchPoints == 0
		}
	}
	if c.Backlog == 0 {
		c.BacklogAt, c.BacklogDrain = 0, 0
	}
	f.localSet.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && given("url") {
			err = fmt.Errorf("--%s describes a cluster that bench starts itself, so it does not go with --url", flag.Name)
		}
	})
	if f.cpus != "" && err == nil {
		f.local.CPUs, err = testbed.ParseCPUs(f.cpus)
	}
	if f.routerCPUs != "" && err == nil {
		f.local.RouterCPUs, err = testbed.ParseCPUs(f.routerCPUs)
	}
	f.local.Settings = f.cluster.arguments(false)
	f.run.Fleet, f.run.Progress = *c, cmd.ErrOrStderr()
	f.run.Cores = cmp.Or(f.run.Cores, float64(len(f.local.CPUs)+len(f.local.RouterCPUs)))
	return cmp.Or(err, f.run.Check())
}
