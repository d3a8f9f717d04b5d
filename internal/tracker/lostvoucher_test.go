package tracker_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

func TestAFullDonorWhoseVoucherIsDamagedCountsAgainAndDeletesNothing(t *testing.T) {
	t.Parallel()
	const room = 4
	s := trackertest.New(t, 1)
	d := s.Donors(1, room)[0]
	s.Publish("m", 10)
	tr := s.Trackers[0].Tracker
	voucher := filepath.Join(d.Dir, "voucher")
	s.Await("the donor is full, and has saved its voucher", func() bool {
		_, err := os.Stat(voucher)
		status := tr.Status()
		return err == nil && status.AtRest && status.FreeBytes < trackertest.SliceBytes
	})
	held := d.Store.List()
	d.Stop()
	s.Await("it is missed", func() bool { return tr.Status().Donors == 0 })
	if err := os.Truncate(voucher, 20); err != nil {
		t.Fatal(err)
	}

	d.Start()
	s.Await("it counts again", func() bool { return tr.Status().Donors == 1 })
	for _, hash := range held {
		if !d.Store.Has(hash) {
			t.Errorf("slice %v made way for the trial", hash)
		}
	}
}
