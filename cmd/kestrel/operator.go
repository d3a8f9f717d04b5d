package main

import (
	"context"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// openToSign opens the operator's folder for a command that changes the catalogue, and prints the folder's warnings.
func (env *environment) openToSign(ctx context.Context) (*publish.Folder, error) {
	folder, _, err := env.openWithSwarm(ctx)
	return folder, err
}

// openWithSwarm is like openToSign, and also returns what the folder compares itself with.
func (env *environment) openWithSwarm(ctx context.Context) (*publish.Folder, *datadir.Copies, error) {
	if err := env.checkOnline(); err != nil {
		return nil, nil, err
	}
	folder, swarm, err := env.dir.OpenOperatorWithSwarm(ctx)
	if err != nil {
		return nil, nil, err
	}
	swarm.AskOnlyIf(func() bool { return env.whyStopped() == "" })
	if !runsNodes(env.cmd) {
		folder = folder.WithCheck(env.checkUnpaused) // A pause that began a moment ago has kept the trackers from being asked.
	}
	folder = publish.WithConsent(folder, func(reason error) error { return consentToDropOlder(ctx, env, swarm, reason) })
	return folder.WithWarnings(func(err error) { env.note("The change is signed, but %v.", err) }), swarm, nil
}

// announceCatalog sends the signed catalogue to the trackers at once, for a change that is urgent. If that fails, the change
// still stands, and the seed passes it on later.
func announceCatalog(ctx context.Context, env *environment, folder *publish.Folder, trackers ...wire.Peer) {
	envelope, err := folder.Envelope()
	if err == nil {
		// If no interim catalogue can be signed, the urgent change goes out with the rest.
		if interim, heldBack, err := hosting.Interim(ctx, env.dir, folder); err == nil && heldBack != nil {
			envelope = interim
			why := "It is stopped, paused or out of reach, or cannot find the files"
			if _, lacking := folder.Snapshot(); lacking != nil {
				why = "It lacks hashes: " + lacking.Error()
			}
			env.note("The swarm keeps the earlier version of %s until the seed can serve the new one. %s.", strings.Join(heldBack, " and "), why)
		}
	}
	if err == nil {
		err = node.Announce(ctx, folder, envelope, trackers...)
	}
	if err != nil {
		env.note("The change is saved, but has not reached every tracker. While the seed runs, it keeps trying to send it.\n%v", err)
	}
}
