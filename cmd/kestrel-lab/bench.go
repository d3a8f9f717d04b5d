//go:build linux

package main

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/lab/kernel"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/run"
	"github.com/kestrel-commons/kestrel/lab/torrent"
)

// bench is a system under test on one kind of links.
type bench struct {
	// connect makes the links. It is called in the runner.
	connect func(dir string, p *plan.Plan) (run.Fabric, error)
	// system starts the system under test. It is called in each node's process.
	system member.System
}

func benchFor(system, links string) (bench, error) {
	switch [2]string{system, links} {
	case [2]string{"kestrel", "emulated"}:
		return bench{run.Emulate, member.Kestrel(false)}, nil
	case [2]string{"seed-only", "emulated"}:
		return bench{run.Emulate, member.Kestrel(true)}, nil
	case [2]string{"kestrel", "virtual"}, [2]string{"packages", "virtual"}:
		return bench{run.Virtualize, member.Kestrel(false)}, nil
	case [2]string{"seed-only", "virtual"}:
		return bench{run.Virtualize, member.Kestrel(true)}, nil
	case [2]string{"kestrel", "kernel"}:
		_, err := member.FindBinary()
		return bench{connectByKernel, member.Binary}, err
	case [2]string{"packages", "kernel"}:
		return bench{connectByKernel, member.Kestrel(false)}, nil
	case [2]string{"seed-only", "kernel"}:
		return bench{connectByKernel, member.Kestrel(true)}, nil
	case [2]string{"libtorrent", "kernel"}:
		return bench{connectTorrents, torrent.System}, nil
	}
	return bench{}, fmt.Errorf("the lab cannot run the system %q on %q links; see --help", system, links)
}

func connectByKernel(dir string, p *plan.Plan) (run.Fabric, error) { return kernel.Create(dir, p) }

func connectTorrents(dir string, p *plan.Plan) (run.Fabric, error) {
	if err := torrent.Check(); err != nil {
		return nil, err
	}
	return connectByKernel(dir, p)
}
