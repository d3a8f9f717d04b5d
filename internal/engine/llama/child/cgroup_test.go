package child

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheTightestControlGroupLimitsTheSpareMemory(t *testing.T) {
	root := fstest.MapFS{}
	if spare := spareInControlGroups(root); spare != math.MaxInt64 {
		t.Errorf("with no control groups, only %d bytes are spare", spare)
	}
	for name, text := range map[string]string{
		"proc/self/cgroup":                         "1:cpu:/\n0::/box/service\n",
		"sys/fs/cgroup/box/service/memory.max":     "max\n",
		"sys/fs/cgroup/box/service/memory.current": "500\n",
		"sys/fs/cgroup/box/memory.max":             "2000\n",
		"sys/fs/cgroup/box/memory.current":         "1990\n",
		"sys/fs/cgroup/box/memory.stat":            "anon 1950\ninactive_file 30\nactive_file 10\n",
	} {
		root[name] = &fstest.MapFile{Data: []byte(text)}
	}
	if spare := spareInControlGroups(root); spare != -50 {
		t.Errorf("%d bytes are spare, want -50", spare)
	}
}

func TestTheOlderControlGroupsLimitItToo(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                               {Data: []byte("4:memory:/box\n0::/\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes":     {Data: []byte("9223372036854771712\n")},
		"sys/fs/cgroup/memory/box/memory.limit_in_bytes": {Data: []byte("2000\n")},
		"sys/fs/cgroup/memory/box/memory.usage_in_bytes": {Data: []byte("1990\n")},
		"sys/fs/cgroup/memory/box/memory.stat":           {Data: []byte("inactive_file 1\ntotal_inactive_file 30\ntotal_active_file 10\n")},
	}
	if spare := spareInControlGroups(root); spare != -50 {
		t.Errorf("%d bytes are spare, want -50", spare)
	}
}
