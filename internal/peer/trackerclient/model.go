package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrUnknownModel reports a name that the swarm's catalogue does not list.
var ErrUnknownModel = errors.New("unknown model")

const (
	// catalogGrace is how long trackers must keep saying that a model is unknown before that is believed. It may have been published a moment ago.
	catalogGrace = 3 * time.Second
	// defaultPatience is how long Model tries to get a manifest. It is as long as a chat waits for a slice.
	defaultPatience = 60 * time.Second
	manifestRetry   = 250 * time.Millisecond
)

// Model returns the manifest of a model, given its name or catalog.Catalog.ManifestKey. It asks the trackers only if the node does
// not have the manifest already.
func (c *Client) Model(ctx context.Context, name string) (*manifest.Manifest, error) {
	if len(name) > wire.MaxNameBytes {
		return nil, fmt.Errorf("%w %.40q", ErrUnknownModel, name)
	}
	if m, ok := c.metadata.WithKey(name); ok {
		return m, nil
	}
	// Somebody waits for this manifest, and its tracker may be away. So it is paid for once it has come, before any weights.
	defer func() {
		if m, ok := c.metadata.WithKey(name); ok {
			c.prepayer.pay(m.Hash(), m.Len())
		}
	}()
	ctx, cancel := c.withPatience(ctx, name)
	defer cancel()
	var firstNo time.Time
	// trouble is why the last question that ran its course brought no answer, or nil if it brought one.
	trouble := ErrNoTracker
	for turn := rand.Uint64(); ; turn++ {
		changed := c.metadata.Changed()
		asked := time.Now()
		// Each tracker is asked for the manifest twice in a row, because the first query makes it check with the seed.
		unsure, err := c.fetchManifest(ctx, name, turn/2)
		if m, ok := c.metadata.WithKey(name); ok {
			return m, nil
		}
		if ctx.Err() == nil {
			trouble = err
		}
		if refusal := c.ShutOut(); IsLasting(refusal) {
			return nil, refusal
		} else if refusal != nil {
			trouble = refusal
		}

		// A model counts as unknown only if there is a catalogue, and the tracker has heard from the seed that it is the newest.
		catalog := c.metadata.Catalog()
		_, listed := catalog.WithManifestKey(name)
		unlisted := trouble == nil && catalog.Version > 0 && !listed
		if unlisted && err == nil && !unsure {
			if firstNo.IsZero() {
				firstNo = time.Now()
			}
			if asked.Sub(firstNo) > catalogGrace {
				return nil, c.unknown(name)
			}
		}
		select {
		case <-ctx.Done():
			return nil, c.explainWait(ctx, name, unlisted, trouble)
		case <-changed:
		case <-time.After(manifestRetry):
		}
		if m, ok := c.metadata.WithKey(name); ok {
			return m, nil
		}
	}
}

// unknown returns the error for a name that is not listed. It names the models that differ from it only in tag or case.
func (c *Client) unknown(name string) error {
	wanted, _, _ := strings.Cut(name, ":")
	var near []string
	for _, m := range c.metadata.Catalog().Models {
		if bare, _, _ := strings.Cut(m.Name, ":"); strings.EqualFold(bare, wanted) {
			near = append(near, m.Name)
		}
	}
	if near == nil {
		return fmt.Errorf("%w %q", ErrUnknownModel, name)
	}
	return fmt.Errorf("%w %q; the swarm has %s", ErrUnknownModel, name, strings.Join(near, ", "))
}

// explainWait returns the error with which a wait for a manifest ends when its context has.
func (c *Client) explainWait(ctx context.Context, name string, unlisted bool, trouble error) error {
	switch {
	case !errors.Is(context.Cause(ctx), errOutOfPatience):
		return ctx.Err()
	case unlisted:
		return fmt.Errorf("%w %q, unless it was published very recently: that cannot be checked, because the seed has not been heard from in %v", ErrUnknownModel, name, c.patience)
	case trouble == nil:
		trouble = errors.New("the trackers have not heard from the seed, or are holding this version back until the operator has run `kestrel catch-up`")
	}
	return fmt.Errorf("no reachable holder of the manifest of model %q after %v: %w", name, c.patience, trouble)
}

// fetchManifest asks one tracker for a manifest, and waits a while for it to be added to the metadata. It is not an error if the
// tracker lacks it. In that case, unsure means that the tracker has not heard from the seed, which may have published the model.
func (c *Client) fetchManifest(ctx context.Context, key string, turn uint64) (unsure bool, _ error) {
	subj := subject{preferred: turn, bulky: true, needless: func() bool {
		_, ok := c.metadata.WithKey(key)
		return ok
	}}
	answer, err := ask[*wire.Manifest](ctx, c, subj, &wire.GetManifest{Name: key, InParts: true, WaitsInLine: true})
	switch {
	case subj.needless():
		return false, nil
	case err != nil:
		return false, err
	case len(answer.Raw) > 0:
		return false, metadata.ErrUnlisted
	}
	return answer.Unsure, nil
}

// collectManifests fetches the manifest of every listed model, until ctx ends. A donor needs them all to report what it holds.
func (c *Client) collectManifests(ctx context.Context) {
	// All donors hear of a new model at once, just when chatters want its manifest too. So each waits a random time of up to spread.
	const spread = 1500 * time.Millisecond
	for ctx.Err() == nil {
		changed := c.metadata.Changed()
		for _, entry := range c.metadata.Missing() {
			c.prepayer.await(ctx, entry)
			if _, err := c.fetchManifest(ctx, c.metadata.Catalog().ManifestKey(entry), rand.Uint64()); err != nil {
				c.log.Debug("could not fetch a model's manifest; will try again", "model", entry.Name, "error", err)
			}
		}
		complete := len(c.metadata.Missing()) == 0
		hadModels := len(c.metadata.Models()) > 0
		if complete {
			select {
			case <-ctx.Done():
			case <-changed:
			}
		}
		if !complete || hadModels {
			ctxtime.Sleep(ctx, rand.N(spread))
		}
	}
}
