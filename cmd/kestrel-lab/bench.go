package main

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/lab/member"
	"github.com/kestrel-commons/kestrel/internal/lab/plan"
	"github.com/kestrel-commons/kestrel/internal/lab/run"
)

// bench is a system under test on one kind of links.
type bench struct {
	connect func(dir string, p *plan.Plan) (run.Fabric, error) // in the runner
	system  member.System                                      // in each node's process
}

func benchFor(system, links string) (bench, error) {
	switch [2]string{system, links} {
	case [2]string{"kestrel", "emulated"}:
		return bench{run.Emulate, member.Kestrel(false)}, nil
	case [2]string{"seed-only", "emulated"}:
		return bench{run.Emulate, member.Kestrel(true)}, nil
	}
	return bench{}, fmt.Errorf("the lab cannot run the system %q on %q links; see --help", system, links)
}
