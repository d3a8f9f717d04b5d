package exchange

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADebtIsRepaidAtTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c DownloadCap
		c.Set(1000)
		for range 10 {
			c.charge(500)
		}
		time.Sleep(2 * time.Second)
		if debt := c.state().DebtBytes; debt != 3000 {
			t.Errorf("after 2 s, 5000 bytes have left a debt of %v", debt)
		}
		c.Set(50)
		if debt := c.state().DebtBytes; debt != 1000 {
			t.Errorf("at a lower cap, the debt is %v", debt)
		}
	})
}

func TestNoDebtIsWrittenOffWhileTheCapStaysTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c DownloadCap
		c.Set(10)
		c.charge(500)
		c.charge(500)
		c.Set(10)
		if debt := c.state().DebtBytes; debt != 1000 {
			t.Errorf("two chunks of 500 bytes have left a debt of %v", debt)
		}
	})
}

func TestAChunkPaysForOverheadButNotForAFlood(t *testing.T) {
	var m overheadMeter
	for _, step := range []struct {
		name        string
		total, want int64
	}{
		{"with its headers", 110, 110},
		{"beside another that has come too", 330, 200},
		{"that other", 330, 100},
		{"after a flood", 1e9, 200},
		{"the flood's backlog", 1e9 + 100, 200},
		{"more of it", 1e9 + 200, 200},
		{"yet more", 1e9 + 300, 200},
		{"the last of it", 1e9 + 400, 200},
		{"once that is paid", 1e9 + 510, 110},
	} {
		if got := m.cost(100, step.total); got != step.want {
			t.Errorf("%s: a chunk of 100 bytes costs %d, want %d", step.name, got, step.want)
		}
	}
}
