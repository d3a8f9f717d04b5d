//go:build unix

package test

import (
	"testing"
)

func TestLeaveKeepsToTheLimitsOfTheDonorThatItStops(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	d := s.donor(1.1, "--max-upload", "1Mbit", "--max-download", "1Gbit")
	s.awaitCopies(1, 1)
	s.seed.kill()
	leaving := d.on.begin("leave", "--patience", "1h", "--max-download", "2Gbit")
	defer leaving.kill()
	d.succeed()
	eventually(t, "leave is handing over", func() bool { return d.on.config().Command == "leave" })
	if given := d.on.config().Settings; given["max-upload"] != "1Mbit" || given["max-download"] != "2Gbit" {
		t.Errorf("it hands over with the settings %v", given)
	}
}
