package uplinks

import (
	"testing"
	"time"
)

func TestEfficiencyCountsOnlyThePeak(t *testing.T) {
	var l Ledger
	enter := func(neededBytes, demandBytes float64) {
		var accounts [Classes]Account
		accounts[Seed] = Account{CapacityBytes: 60, Bytes: [Fates]float64{Needed: neededBytes, ToDonors: 60 - neededBytes}}
		accounts[NATSlow] = Account{CapacityBytes: 40, Bytes: [Fates]float64{Idle: 40}}
		l.Enter(time.Second, accounts, demandBytes)
	}
	enter(5, 0)
	enter(10, 89)
	if l.Efficiency() != 0 || l.Waiting.Seconds != 1 {
		t.Errorf("before the peak, the ledger is %+v", l)
	}
	enter(60, 90)
	enter(40, 500)
	if l.Efficiency() != 0.5 || l.Peak.Seconds != 2 || l.Waiting.Seconds != 3 {
		t.Errorf("the efficiency is %v, of %+v", l.Efficiency(), l)
	}
}
