package chatter

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
)

// projector returns the projector with the given NAME@VERSION. Its slices are fetched when it is called, and stay in the cache.
func (c *Chatter) projector(name string) llama.Projector {
	return func(ctx context.Context, begin func(fileBytes int64) io.Writer) error {
		m, err := c.resolver.choose(ctx, name)
		if err != nil {
			return fmt.Errorf("cannot get the projector by which this model sees pictures: %w", err)
		}
		p, err := c.newPager(m)
		if err != nil {
			return err
		}
		if ctx, err = c.beginUse(ctx, m); err != nil {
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
		if err := c.cfg.Metadata.RewriteIfDamaged(m); err != nil {
			c.cfg.Log.Warn("cannot save a projector's manifest, so after a restart pictures will need a tracker", "model", name, "error", err)
		}
		return c.saveWeights(ctx, m, attempt{used: m.DenseSlices()}, Callbacks{})
	}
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
