package scenario_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func TestStagingPutsOffTheReleaseAndTheCrowd(t *testing.T) {
	s, err := scenario.Load("../../scenarios/real-launch.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Stage(0); err != nil || s.Name != "real-launch" || s.Stage(-1) == nil {
		t.Fatalf("no lead gave %q and %v, or a negative one was accepted", s.Name, err)
	}
	if err := s.Stage(600); err != nil {
		t.Fatal(err)
	}
	m := s.Models[0]
	if m.CopiedFromS() != 0 || m.Published.AtS != 600 || s.Group("crowd").Arrive.FromS != 600 || s.LimitS != 4600 || s.Name == "real-launch" {
		t.Errorf("%q has the model %+v", s.Name, m)
	}
}
