package main

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

// openToSign opens the operator's folder for a command that changes the catalogue, and prints the folder's warnings.
func (env *environment) openToSign(ctx context.Context) (*publish.Folder, error) {
	folder, _, err := env.openWithSwarm(ctx)
	return folder, err
}

// openWithSwarm is like openToSign, and also returns what the folder compares itself with.
func (env *environment) openWithSwarm(ctx context.Context) (*publish.Folder, *datadir.Copies, error) {
	folder, swarm, err := env.dir.OpenOperatorWithSwarm(ctx)
	if err != nil {
		return nil, nil, err
	}
	return folder.WithWarnings(func(err error) { env.note("The change is signed, but %v.", err) }), swarm, nil
}
