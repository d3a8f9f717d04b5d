package chatter

// A model that sees has a projector, which is published as a model of its own. Only a turn with a picture needs its weights. Its
// manifest is fetched beside any turn, since the trackers give that only while the version is listed.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// A sight is the projector of one version of a model.
type sight struct {
	chatter *Chatter
	// ref is the projector's NAME@VERSION, or is empty if the model has none.
	ref   string
	model *pager.Pager
}

func (c *Chatter) sightOf(m *manifest.Manifest, model *pager.Pager) sight {
	return sight{chatter: c, ref: m.Traits().Projector, model: model}
}

// noProjectorError means that a projector's manifest cannot be had. A chat treats that as it does any weights that nobody has.
type noProjectorError struct{ cause error }

func (e noProjectorError) Error() string {
	return fmt.Sprintf("cannot get the projector by which this model sees pictures: %v", e.cause)
}

func (e noProjectorError) Unwrap() error { return exchange.ErrNoHolder }

// manifest returns the projector's manifest, and fetches it if need be.
func (s sight) manifest(ctx context.Context) (m *manifest.Manifest, err error) {
	err = persist(ctx, func() (err error) {
		m, err = s.chatter.resolver.choose(ctx, s.ref)
		switch {
		case err == nil || ctx.Err() != nil || trackerclient.IsLasting(s.chatter.cfg.Trackers.ShutOut()):
			return err
		case errors.Is(err, trackerclient.ErrUnknownModel):
			return noProjectorError{fmt.Errorf("%s is no longer published, and is not on this machine", s.ref)}
		}
		return outOfReach{noProjectorError{err}}
	})
	return m, err
}

// send is the model's llama.Projector. The slices are fetched in groups that fit beside the model's dense weights.
func (s sight) send(ctx context.Context, begin func(fileBytes int64) io.Writer) error {
	m, err := s.manifest(ctx)
	if err != nil {
		return err
	}
	p, err := s.model.Companion(m)
	if err != nil {
		return err
	}
	if ctx, err = s.chatter.beginUse(ctx, m); err != nil {
		return err
	}
	file := begin(m.Bytes())
	for left := m.DenseSlices(); len(left) > 0; {
		group, release, err := engine.AcquireFirst(p, left, func(group []int) (func(), error) { return p.Acquire(ctx, group) })
		if err != nil {
			return err
		}
		err = copySlices(ctx, file, p, group)
		release()
		if err != nil {
			return err
		}
		left = left[len(group):]
	}
	return nil
}

// accompany does the projector's part of a turn, until the turn calls finish with its outcome. The error from finish says why a
// turn that has succeeded could not be repeated offline.
func (s sight) accompany(ctx context.Context, req engine.Request) (finish func(succeeded bool) error) {
	if s.ref == "" {
		return func(bool) error { return nil }
	}
	during, end := context.WithCancel(ctx)
	var working sync.WaitGroup
	needed := req.HasPictures() && s.chatter.cfg.Llama.CanShowPictures()
	unpin := func() {}
	working.Go(func() {
		m, err := s.chatter.resolver.namedVersion(during, s.ref)
		if err != nil || !needed {
			return // A turn that needs the manifest asks for it itself, and any later turn asks again.
		}
		// The engine may have the projector in its memory, and read none of these files.
		if p, err := s.model.Companion(m); err == nil {
			unpin = p.Pin(m.DenseSlices())
			for _, slice := range m.DenseSlices() {
				if ctx.Err() == nil {
					_ = p.Verify(slice) // That drops a damaged file, which save then finds missing.
				}
			}
		}
	})
	return func(succeeded bool) error {
		end()
		working.Wait()
		defer unpin()
		if !succeeded || !needed {
			return nil
		}
		return s.save(ctx)
	}
}

// save fetches what the disk has lost of the projector, and syncs it, if the whole turn fits the cache.
func (s sight) save(ctx context.Context) error {
	m, err := s.manifest(ctx)
	if err != nil {
		return err
	}
	if err := s.chatter.cfg.Metadata.RewriteIfDamaged(m); err != nil {
		return err
	}
	p, err := s.model.Companion(m)
	if err != nil || !p.FitsBesideTurn() {
		return nil // Only a turn that fits the cache is promised to repeat offline.
	}
	if ctx, err = s.chatter.beginUse(ctx, m); err != nil {
		return err
	}
	all := m.DenseSlices()
	defer p.Pin(all)()
	lost := slices.DeleteFunc(slices.Clone(all), func(slice int) bool { return p.Ready([]int{slice}) })
	for group := range engine.Groups(p, lost) {
		if err := p.RefetchPromptly(ctx, group); err != nil {
			return err
		}
	}
	return s.chatter.cfg.Store.SaveUnlessHung(ctx, m.HashesOf(all))
}

func copySlices(ctx context.Context, to io.Writer, from engine.Weights, slices []int) (err error) {
	var data []byte
	for _, slice := range slices {
		if data, err = from.Read(ctx, slice, data); err != nil {
			return err
		}
		if _, err = to.Write(data); err != nil {
			return err
		}
	}
	return nil
}
