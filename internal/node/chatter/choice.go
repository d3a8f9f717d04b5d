package chatter

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A new conversation may wait long for its first token, as it does during an outage. It is bound to no version until then, so the
// choice is made again if the version turns out to have been replaced.

// errSuperseded ends a reply that has not begun, so that the version can be chosen again.
var errSuperseded = errors.New("the operator has replaced this version of the model")

// supersededPoll is how often a chat that waits for its first token looks whether its version has been replaced.
const supersededPoll = 100 * time.Millisecond

// grounds are the facts on which resolver.choose prefers one version of a model to another.
type grounds struct {
	catalogVersion uint64
	listed         manifest.Hash
	inTouch        bool
}

func (r resolver) groundsFor(name string) grounds {
	catalog := r.cfg.Metadata.Catalog()
	entry, _ := catalog.Named(name)
	return grounds{catalog.Version, entry.Manifest, r.cfg.Trackers.InTouch()}
}

// A choice is the version of a model that is to give a reply.
type choice struct {
	// model is NAME or NAME@VERSION.
	model   string
	version *manifest.Manifest
	// continued means that the conversation is bound to the version by its earlier replies.
	continued bool
	// tried lists the versions that lacked weights for this reply.
	tried   []*manifest.Manifest
	grounds grounds
}

// choiceFor is like settle, and notes the grounds of its choice.
func (r resolver) choiceFor(ctx context.Context, asked string, messages []engine.Message) (c choice, err error) {
	name, _, _ := strings.Cut(asked, "~")
	c.grounds = r.groundsFor(name) // They are read first, so that no change during the choice is missed.
	c.model, c.version, c.continued, err = r.settle(ctx, asked, messages)
	return c, err
}

// superseded reports whether a choice should be made again. It does no I/O. A replaced version that was chosen as a last resort stands
// for as long as the grounds do.
func (r resolver) superseded(c choice) bool {
	if c.continued || namesVersion(c.model) {
		return false
	}
	now := r.groundsFor(c.model)
	replaced := now.listed != manifest.Hash{} && now.listed != c.version.Hash()
	return now != c.grounds && (replaced || r.cfg.Metadata.Disowned(c.version.Hash()))
}

// untilSuperseded returns a context that ends with errSuperseded if superseded returns true before commit is called. After a call of
// commit that returns nil, it no longer can.
func untilSuperseded(ctx context.Context, superseded func() bool) (_ context.Context, commit func() error, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	check := func(context.Context) error {
		if superseded() {
			cancel(errSuperseded)
		}
		return context.Cause(ctx)
	}
	_, unwatch := ctxtime.Watch(ctx, supersededPoll, check)
	return ctx, func() error { unwatch(); return check(ctx) }, func() { cancel(nil); unwatch() }
}
