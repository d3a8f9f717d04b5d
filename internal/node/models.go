package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/catalog"
	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const (
	// catalogTimeout is within the ten seconds that chat front ends wait for a list of models.
	catalogTimeout = 8 * time.Second
	// forecastTimeout bounds what a guess may add to a first chat.
	forecastTimeout = 2 * time.Second
	// firstChatShare is how much of a trained model's experts a 150-token chat touches, by public routing traces.
	firstChatShare = 0.4
)

// Model describes a published model, and how much of it is on this machine.
type Model struct {
	catalog.Model
	Layers      int   `json:"layers,omitzero"` // this and Experts are known once the manifest has been fetched
	Experts     int   `json:"experts,omitzero"`
	LocalSlices int   `json:"local_slices"`
	LocalBytes  int64 `json:"local_bytes"`
}

// List returns the catalogue's models. Offline, those are the ones that it last heard of.
func (n *Node) List(ctx context.Context) ([]Model, error) {
	timeout := time.After(catalogTimeout)
	n.directory.Freshen(ctx)
	for changed := n.library.Changed(); n.library.Catalog().Version == 0; changed = n.library.Changed() {
		select {
		case <-changed:
		case <-timeout:
			return nil, errors.New("no tracker has sent the list of models; `kestrel doctor` may tell why")
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	models := []Model{}
	for _, entry := range n.library.Catalog().Models {
		model := Model{Model: entry}
		if m, ok := n.library.Model(entry.ID()); ok && n.store != nil {
			model = n.describe(m)
		}
		models = append(models, model)
	}
	return models, nil
}

// Show describes one model, fetching its manifest if need be.
func (n *Node) Show(ctx context.Context, model string) (Model, error) {
	m, err := n.currentManifest(ctx, model)
	if err != nil {
		return Model{}, err
	}
	return n.describe(m), nil
}

func (n *Node) describe(m *manifest.Manifest) Model {
	model := Model{Model: catalog.Entry(m), Layers: m.Layers(), Experts: m.Experts()}
	for i := range m.Len() {
		if slice := m.Slice(i); n.store.Has(slice.Hash) {
			model.LocalSlices++
			model.LocalBytes += int64(slice.Bytes)
		}
	}
	return model
}

// Forecast says what the next chat with a model is likely to cost.
type Forecast struct {
	Model Model
	// First says that no chat has got as far as an expert on this machine. Only then are the rest set.
	First       bool
	LeastBytes  int64 // the dense weights that are missing
	LikelyBytes int64 // those, and the experts
	RoomBytes   int64
}

// Forecast fails if the model cannot run here at all. After a first chat it consults nobody.
func (n *Node) Forecast(ctx context.Context, model string) (Forecast, error) {
	m, err := n.manifest(ctx, model)
	if err != nil {
		return Forecast{}, err
	}
	_, release, err := n.models.acquire(m, n.load)
	if err != nil {
		return Forecast{}, err
	}
	defer release()

	f := Forecast{Model: n.describe(m)}
	if f.First = f.Model.LocalSlices <= m.Dense(); !f.First {
		return f, nil
	}
	ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	hot, _ := n.hotSet(ctx, m) // without the trackers' counts, the guess is only rougher
	f.RoomBytes = n.roomBytes()
	f.LeastBytes = bytesOf(m, n.missing(m, firstSlices(m.Dense())))
	f.LikelyBytes = bytesOf(m, n.missing(m, hot))
	if m.Engine() != manifest.EngineSynth {
		f.LikelyBytes = max(f.LikelyBytes, f.LeastBytes+int64(firstChatShare*float64(m.Bytes()-m.DenseBytes())))
	}
	return f, nil
}

// roomBytes returns how many bytes of weights the node could hold, if it dropped those that it has.
func (n *Node) roomBytes() int64 {
	used, capBytes := n.store.Usage()
	free, err := store.FreeBytes(n.cfg.DataDir)
	if err != nil {
		return capBytes // the store will say so if the disk turns out to be full
	}
	return min(capBytes, used+max(0, free-n.cfg.HeadroomBytes))
}

// Progress says what a chatter is waiting for, over all its chats and pulls.
type Progress struct {
	Slices        int   // awaited
	Bytes         int64 // that those still lack
	Peers         int
	ReceivedBytes int64 // since the node started
}

// Progress never fails; it has the form of the calls that can.
func (n *Node) Progress(context.Context) (Progress, error) {
	stats := n.Stats()
	return Progress{
		Slices:        stats.AwaitedSlices + int(n.pulling.slices.Load()),
		Bytes:         stats.AwaitedBytes + n.pulling.bytes.Load(),
		Peers:         stats.Sources,
		ReceivedBytes: stats.ReceivedBytes,
	}, nil
}

// backlog counts what pulls still want. The exchange counts only what chats do.
type backlog struct{ slices, bytes atomic.Int64 }

func (b *backlog) add(slices int, bytes int64) {
	b.slices.Add(int64(slices))
	b.bytes.Add(bytes)
}
