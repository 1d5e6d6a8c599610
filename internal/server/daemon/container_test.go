package daemon

import (
	"math"
	"testing"
	"testing/fstest"
	"time"
)

func TestIdleTimeIsTheLesserOfTheMachinesAndTheQuotas(t *testing.T) {
	for _, c := range []struct{ idle, used, want time.Duration }{{30, 2, 0}, {30, 1, 1}, {1, 0, 1}, {30, 3, 0}} {
		q := quotaMeter{cores: 2, at: time.Unix(0, 0)}
		if got := q.read(time.Unix(1, 0), c.idle*time.Second, c.used*time.Second); got != c.want*time.Second {
			t.Errorf("in a second with %d s idle and %d s used, 2 cores had %v to spare", c.idle, c.used, got)
		}
	}
}

func TestAQuotaIsReadFromEitherKindOfControlGroup(t *testing.T) {
	for want, files := range map[float64]map[string]string{
		0.5: {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "50000 100000\n"},
		3: {
			"proc/self/cgroup": "0::/system.slice/a.service\n", "sys/fs/cgroup/system.slice/a.service/cpu.max": "max 100000\n",
			"sys/fs/cgroup/system.slice/cpu.max": "300000 100000\n",
		},
		1.5: {
			"proc/self/cgroup": "4:memory:/x\n2:cpu,cpuacct:/docker/1\n", "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "150000\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		},
		math.Inf(1): {"proc/self/cgroup": "1:cpu:/\n", "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n"},
	} {
		root := fstest.MapFS{}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := containerCores(root); got != want {
			t.Errorf("%v allow %v cores; want %v", files, got, want)
		}
	}
}

func TestWorkThatCanWaitLeavesAPartOfAQuota(t *testing.T) {
	g, used := quotaGuard{cores: 0.5, at: time.Unix(0, 0)}, time.Duration(0)
	for ms := range int64(10_000) {
		if g.allows(time.UnixMilli(ms), used) {
			used += time.Millisecond
		}
	}
	if used < 4*time.Second || used > 4500*time.Millisecond {
		t.Errorf("it took %v of the 5 s that the quota allows", used)
	}
}
