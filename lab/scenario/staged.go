package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// CopiedFromS returns when donors begin to copy a model that is published during the run.
func (m *Model) CopiedFromS() float64 { return m.Published.AtS - m.StagedS }

// Stage has the models that are published during the run staged at that time instead, and puts off their release and everything else
// by leadS. It adds that to the name, so that the figures are not taken for the unstaged scenario's. Zero changes nothing.
func (s *Scenario) Stage(leadS float64) error {
	switch {
	case leadS == 0:
		return nil
	case !positive(leadS):
		return fmt.Errorf("a model cannot be staged for %v s", leadS)
	case !slices.ContainsFunc(s.Models, func(m Model) bool { return m.Published.Timed }):
		return errors.New("there is nothing to stage, since the scenario publishes no model during the run")
	}
	s.Name = fmt.Sprintf("%s staged for %g s", s.Name, leadS)
	s.LimitS += leadS
	for i := range s.Models {
		if m := &s.Models[i]; m.Published.Timed {
			m.Published.AtS += leadS
			m.StagedS += leadS
		}
	}
	for _, g := range s.Groups {
		if g.Arrive != nil {
			g.Arrive.FromS += leadS
		}
	}
	for i := range s.Events {
		s.Events[i].AtS += leadS
	}
	return nil
}
