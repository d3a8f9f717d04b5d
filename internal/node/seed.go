package node

import (
	"errors"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
)

func (n *Node) startSeed() (err error) {
	n.operator, err = publish.Open(n.cfg.OperatorDir)
	if err != nil {
		return err
	}
	n.origin = store.NewOrigin()
	n.own(n.origin)
	n.startPeer(n.origin)
	n.tasks.Go(func() { n.operator.Follow(n.ctx, n.log, n.serve) })
	n.tasks.Go(n.watchOperator)
	return nil
}

// serve makes a seed offer what the operator has published. The files come first, so that the swarm never
// hears of a model whose seed cannot yet send it.
func (n *Node) serve(s publish.Snapshot) error {
	n.lacksRecords.Store(len(s.Sources) < len(s.Catalog.Models))
	var sources []store.Source
	for _, source := range s.Sources {
		if len(source.Paths) > 0 {
			sources = append(sources, store.Source{Manifest: source.Manifest, Paths: source.Paths, ChunkHashes: source.ChunkHashes})
		}
	}
	errs := []error{n.origin.Set(sources...)}
	_, err := n.metadata.Offer(s.Envelope)
	errs = append(errs, err)
	for _, source := range s.Sources {
		_, err := n.metadata.Add(source.Manifest.Raw())
		errs = append(errs, err)
	}
	n.log.Info("serving the catalogue", "version", s.Catalog.Version, "models", len(s.Sources))
	return errors.Join(errs...)
}

// watchOperator tells the log when the swarm turns out to know more than the operator's folder.
func (n *Node) watchOperator() {
	for {
		changed := n.metadata.Changed()
		if err := n.CheckOperator(); errors.Is(err, publish.ErrBehind) {
			n.log.Error("changes to the catalogue will not reach the swarm", "error", err)
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}

// CheckOperator returns an error if a seed's operator's folder has no sound catalogue, or is behind the swarm.
func (n *Node) CheckOperator() error { return n.operator.CheckAgainst(n.metadata.Envelope()) }

// LacksRecords reports whether a seed leaves out a listed model, because its records are damaged or missing.
func (n *Node) LacksRecords() bool { return n.lacksRecords.Load() }
