package chatter

import (
	"context"
	"errors"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// A program must be told promptly that its chat has failed. But a person who can see what a chat waits for, and can stop it, would
// rather not lose an hour's reply to a short outage. So such a chat goes on when its patience has run out.

// maxPatiences is how many times in a row a patient chat's patience may run out. By default that takes half an hour.
const maxPatiences = 30

type (
	patientKey  struct{}
	persistsKey struct{}
)

// AsPatient returns a context whose chats are like those that set engine.Request.Patient.
func AsPatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

// persisting returns a context whose fetches begin again when they have found no holder, for as long as persists returns true.
func persisting(ctx context.Context, persists func() bool) context.Context {
	return context.WithValue(ctx, persistsKey{}, persists)
}

// persist calls download, and again as a context from persisting allows.
func persist(ctx context.Context, download func() error) error {
	persists, patient := ctx.Value(persistsKey{}).(func() bool)
	for tries := 1; ; tries++ {
		err := download()
		if !isOutOfReach(err) || !patient || tries == maxPatiences || !persists() {
			return err
		}
	}
}

// outOfReach marks an error that, like an *exchange.NoHolderError, may pass when the network is back.
type outOfReach struct{ error }

func (e outOfReach) Unwrap() error { return e.error }

// isOutOfReach reports whether an error means only that no source has answered in time.
func isOutOfReach(err error) bool {
	_, noHolder := errors.AsType[*exchange.NoHolderError](err)
	_, marked := errors.AsType[outOfReach](err)
	return noHolder || marked
}

// mayReturn reports whether the sources of a version may only be away. A retired version has no seed to wait for.
func (r resolver) mayReturn(m *manifest.Manifest) bool {
	return r.cfg.Inventory.Listed(m) && r.cfg.Paused() == nil && !trackerclient.IsLasting(r.cfg.Trackers.ShutOut())
}

// hasFallback reports whether another version could answer in place of the chosen one, if that fails before its first word.
func (r resolver) hasFallback(chosen choice) bool {
	if chosen.continued || namesVersion(chosen.model) {
		return false
	}
	for _, m := range r.versions(chosen.model) {
		if m.Hash() != chosen.version.Hash() && !r.cfg.Metadata.Disowned(m.Hash()) && r.canStart(m) {
			return true
		}
	}
	return false
}
