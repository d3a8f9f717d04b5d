//go:build linux

package link

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// calibrated returns a bench on which every link has this loss, and a deep buffer.
func calibrated(lossPercent float64, nodes ...plan.Node) *bench {
	for i := range nodes {
		nodes[i].Link.LossPercent = lossPercent
		nodes[i].Link.BufferMs = 250
	}
	return newBenchOf(Calibrated, nodes...)
}

func TestCalibratedRates(t *testing.T) {
	const usable, within = calibration.UsableShare, 200 * time.Millisecond

	b := calibrated(0, home(1, 50), home(1, 50))
	b.write(1, b.along(0, 1), megabytes(10))
	b.run(time.Minute, nil)
	near(t, "a slow uplink", b.arrival[1], 10/usable, within)

	b = calibrated(5, home(1, 50), home(1, 50))
	b.write(1, b.along(0, 1), megabytes(10))
	b.run(time.Minute, nil)
	near(t, "with loss at both ends", b.arrival[1], 10/usable/0.95/0.95, within)

	b = calibrated(0, home(1, 10), home(1000, 1000))
	b.write(1, b.along(0, 1), megabytes(10))
	b.write(2, b.along(1, 0), megabytes(1000))
	b.run(time.Minute, nil)
	near(t, "an upload beside a download's acknowledgements", b.arrival[1], 10/usable/(1-10*calibration.AckShare), within)
}

func TestAConnectionRampsUpToItsCap(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	b := calibrated(0, home(1e4, 1e4), home(1e4, 1e4))
	b.write(1, b.along(0, 1), megabytes(0.1))
	b.write(2, b.along(0, 1), megabytes(4000))
	b.run(time.Hour/10, nil)
	near(t, "a first frame", b.arrival[1], 0.02+0.1e6/calibration.TopBytesPerS(0, roundTrip), tick)
	near(t, "a long transfer", b.arrival[2], 4000e6/calibration.TopBytesPerS(1e12, roundTrip), 2*time.Second)
}

func TestASmallFrameWaitsInAFullLinksQueue(t *testing.T) {
	b := calibrated(0, home(1, 50), home(50, 50), home(50, 50))
	b.write(1, b.along(0, 1), megabytes(10))
	b.run(time.Second, nil)
	b.write(2, b.along(0, 2), size{control: 10})
	b.run(time.Second, nil)
	near(t, "the frame", b.arrival[2], 1.02+calibration.QueueDelay(1, time.Second).Seconds(), time.Millisecond)
}

func TestALostPacketCostsARoundTrip(t *testing.T) {
	b := calibrated(5, home(50, 50), home(50, 50))
	late := 0
	for range 1000 {
		sent := b.now
		b.write(1, b.along(0, 1), size{control: 100})
		b.run(200*time.Millisecond, nil)
		if b.arrival[1]-sent > 60*time.Millisecond {
			late++
		}
	}
	if late < 70 || late > 130 {
		t.Errorf("%d of 1,000 frames were a round trip late, on a path that loses about a tenth", late)
	}
}

func TestOnlyCalibratedLinksTakeLoss(t *testing.T) {
	p := testPlan(1, home(1, 1))
	p.Scenario.Groups = []scenario.Group{{Links: []scenario.Link{{LossPercent: new(0.5)}}}}
	if _, err := Create(filepath.Join(t.TempDir(), "links"), p, Emulated); err == nil {
		t.Error("emulated links took a scenario with loss")
	}
	must(Create(filepath.Join(t.TempDir(), "links"), p, Calibrated)).Close()
}
