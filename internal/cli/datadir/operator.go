package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// RunsSwarm reports whether this is an operator's data folder.
func (d Dir) RunsSwarm() bool {
	_, err := os.Stat(d.Operator())
	return err == nil
}

// OpenOperator opens the operator's folder. The error wraps publish.ErrNoSwarm if there is none.
func (d Dir) OpenOperator() (*publish.Folder, error) {
	folder, err := publish.Open(d.Operator())
	if errors.Is(err, publish.ErrNoSwarm) {
		err = fmt.Errorf("%w; start one with `kestrel init`", err)
	}
	return folder, err
}

// OpenOperatorToSign opens the operator's folder for a command that changes the catalogue. It fails if this machine's
// tracker or seed has seen a newer catalogue than the folder has, since the swarm would ignore the change.
func (d Dir) OpenOperatorToSign() (*publish.Folder, error) {
	folder, err := d.OpenOperator()
	if err != nil {
		return nil, err
	}
	// Check the tracker's copy of the catalogue before the seed's. The seed may have taken its copy from the operator's folder,
	// even though the rest of the swarm ignored that catalogue.
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		if err := folder.CheckAgainst(d.CatalogCopy(role)); errors.Is(err, publish.ErrBehind) {
			return nil, fmt.Errorf("%w. If you signed the newer catalogue on another machine, copy %s into %s, "+
				"and publish again any model that the seed then lacks. "+
				"If you have already copied a tracker's catalogue there, stop the seed and delete the seed's copy instead. "+
				"If you did not sign it, the signing key was stolen: run `kestrel rotate-key --stolen`",
				err, node.CatalogPath(d.Node(role)), d.Operator())
		} else if err != nil {
			return nil, err
		}
	}
	return folder, nil
}

// CatalogCopy returns the signed catalogue that a node has saved, or nil if that node has never run here.
func (d Dir) CatalogCopy(role wire.Role) []byte {
	signed, _ := os.ReadFile(node.CatalogPath(d.Node(role)))
	return signed
}
