package main

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestStatusSaysWhatIsNeededAndHowLongItWillTake(t *testing.T) {
	short := wire.ModelStatus{Name: "big", Slices: 10, ByCopies: []int{0, 3, 4, 3}, MinCopies: 1, AtRisk: 7, ByCause: []int{7}}
	soon := short
	soon.ReadyInS = 754
	for want, status := range map[string]wire.Status{
		"needs at least 120 GB more: 6 more donors with 20 GB each": {
			Ready: true, Models: []wire.ModelStatus{short}, Lack: wire.Lack{Bytes: 120e9, Donors: 6, DonorBytes: 20e9},
		},
		"while others have spare copies. Add disk, or say whom to trust": {
			Ready: true, KeepsSurplus: true,
			Models: []wire.ModelStatus{{Slices: 2, ByCopies: []int{0, 0, 1, 0, 1}, AtRisk: 1, ByCause: []int{wire.CauseNoRoom: 1}}},
		},
		"ready in about 13 minutes; 7 slices short of 3 copies (copying: 7)": {Ready: true, Models: []wire.ModelStatus{soon}},
		"catching up; 7 slices look short of 3 copies so far":                {Models: []wire.ModelStatus{short}},
	} {
		var out strings.Builder
		writeStatus(&out, &status)
		if !strings.Contains(out.String(), want) {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
}

func TestStatusSaysThatNewDonorsMayCoverWhatIsLacking(t *testing.T) {
	var out strings.Builder
	writeStatus(&out, &wire.Status{Ready: true, Newcomers: 3, Lack: wire.Lack{Bytes: 3e9, Donors: 3, DonorBytes: 1e9}})
	if !strings.Contains(out.String(), "may be enough") || !strings.Contains(out.String(), "ten minutes") {
		t.Errorf("status says:\n%s", &out)
	}
}

func TestOnlyATrackerThatHasCaughtUpSaysThatAModelIsReady(t *testing.T) {
	for _, ready := range []bool{false, true} {
		var out strings.Builder
		writeStatus(&out, &wire.Status{Ready: ready, Models: []wire.ModelStatus{{Slices: 1, MinCopies: 3, ByCopies: []int{0, 0, 0, 1}}}})
		if strings.Contains(out.String(), "ready to announce") != ready {
			t.Errorf("when ready is %v, status says:\n%s", ready, &out)
		}
	}
}

func TestNoModelIsCalledReadyOnCopiesThatNobodyHasVouchedFor(t *testing.T) {
	copied := wire.ModelStatus{Slices: 1, MinCopies: 3, ByCopies: []int{0, 0, 0, 1}}
	soon := wire.ModelStatus{Slices: 1, ByCopies: []int{1}, AtRisk: 1, ReadyInS: 9}
	for trusts, want := range map[bool]int{false: 0, true: 3} {
		status := &wire.Status{
			Ready: true, KeepsSurplus: !trusts, Models: []wire.ModelStatus{copied, soon}, Staged: []wire.StagedStatus{{ModelStatus: copied}},
		}
		var out strings.Builder
		writeStatus(&out, status)
		if strings.Count(out.String(), "\tready") != want || strings.Contains(out.String(), "not vouched for") == trusts {
			t.Errorf("when the operator trusts the donors: %v, status says:\n%s", trusts, &out)
		}
	}
}

func TestWhereNobodyIsTrustedStatusAsksForTheRoomThatRestartsNeed(t *testing.T) {
	models := []wire.ModelStatus{{Name: "m", Slices: 10, Bytes: 100e9, MinCopies: 3, ByCopies: []int{0, 0, 0, 8, 2}}}
	for _, c := range []struct {
		keepsSurplus bool
		freeBytes    int64
		asks         bool
	}{{true, 70e9, true}, {true, 80e9, false}, {false, 70e9, false}} {
		var out strings.Builder
		writeStatus(&out, &wire.Status{Ready: true, Models: models, KeepsSurplus: c.keepsSurplus, DiskBytes: 320e9 + c.freeBytes, FreeBytes: c.freeBytes})
		if text := out.String(); strings.Contains(text, "restart") != c.asks || strings.Contains(text, "add about 10 GB") != c.asks {
			t.Errorf("with %+v, status says:\n%s", c, text)
		}
	}
}

func TestStatusSaysThatAStagedModelWaitsForAReleasedOne(t *testing.T) {
	status := &wire.Status{Ready: true, Models: []wire.ModelStatus{{AtRisk: 1, ByCause: []int{wire.CauseNoRoom: 1}}}}
	staged := wire.StagedStatus{ModelStatus: wire.ModelStatus{AtRisk: 1, ByCause: []int{wire.CauseQueued: 1}}}
	if state := stagedState(status, staged); !strings.Contains(state, "until the released models have room") {
		t.Errorf("status says %q", state)
	}
}
