//go:build linux

package torrent

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/lab/member"
)

// seed makes and serves a torrent of each model, and from then on lets the other
// nodes know of each as the operator publishes it.
func (p *peer) seed(ctx context.Context) error {
	folder, err := publish.Open(p.spec.OperatorDir)
	if err != nil {
		return err
	}
	invite, err := catalog.ParseInvite(p.spec.Invite)
	if err != nil {
		return err
	}
	var trackers []string
	for _, t := range invite.Trackers {
		trackers = append(trackers, "http://"+t.Addrs[0]+announcePath)
	}
	for _, m := range p.spec.Models {
		if err := p.serve(ctx, m, trackers); err != nil {
			return err
		}
	}
	go folder.Follow(ctx, p.log, p.announce)
	return nil
}

func (p *peer) torrentPath(model string) string {
	return filepath.Join(p.spec.DataDir, model+".torrent")
}

func (p *peer) serve(ctx context.Context, m member.Model, trackers []string) error {
	torrent := p.torrentPath(m.Name)
	if _, err := os.Stat(torrent); err != nil { // An earlier process of this seed may have made the torrent.
		if err := p.cut(ctx, m); err != nil {
			return err
		}
		if err := p.send(order{Do: "create", Model: m.Name, Torrent: torrent, Trackers: trackers}); err != nil {
			return err
		}
		select {
		case <-p.created:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return p.send(order{Do: "add", Model: m.Name, Torrent: torrent, Seed: true})
}

// cut writes each slice of a model to a file of its own.
func (p *peer) cut(ctx context.Context, m member.Model) error {
	f, err := synth.OpenFile(m.File)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := os.MkdirAll(filepath.Dir(p.slicePath(m.Name, 0)), 0o700); err != nil {
		return err
	}
	var data []byte
	for slice := range f.Len() {
		data, err = f.Read(ctx, slice, data)
		if err != nil {
			return err
		}
		if err := os.WriteFile(p.slicePath(m.Name, slice), data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// announce shares the torrent of each published model, and then its manifest,
// which is what the others wait for.
func (p *peer) announce(s publish.Snapshot) error {
	for _, source := range s.Sources {
		model := source.Manifest.Name()
		torrent, err := os.ReadFile(p.torrentPath(model))
		if err == nil {
			err = durable.WriteFile(p.sharedPath(model, ".torrent"), torrent, 0o600)
		}
		if err == nil {
			err = durable.WriteFile(p.sharedPath(model, ".manifest"), source.Manifest.Raw(), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
