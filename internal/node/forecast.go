package node

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const (
	// forecastTimeout bounds what a guess may add to a first chat.
	forecastTimeout = 2 * time.Second
	// firstChatShare is how much of a trained model's experts a 150-token chat touches, by public routing traces.
	firstChatShare = 0.4
)

// Forecast says what the next chat with a model is likely to cost.
type Forecast struct {
	Model Model
	// First says that no chat has got as far as an expert on this machine. Only then are the rest set.
	First       bool
	LeastBytes  int64 // the dense weights that are missing
	LikelyBytes int64 // those, and the experts
	RoomBytes   int64
}

// Forecast fails if the model cannot run here at all.
func (n *Node) Forecast(ctx context.Context, model string) (Forecast, error) {
	m, err := n.choose(ctx, model)
	if err != nil {
		return Forecast{}, err
	}
	_, release, err := n.models.acquire(m, n.load)
	if err != nil {
		return Forecast{}, err
	}
	defer release()

	f := Forecast{Model: n.describe(m)}
	f.First = f.Model.LocalSlices <= m.Dense()
	if !f.First {
		return f, nil
	}
	ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	hot, _ := n.hotSet(ctx, m) // without the trackers' counts, the guess is only rougher
	f.RoomBytes = n.roomBytes()
	f.LeastBytes = bytesOf(m, n.missing(m, m.DenseSlices()))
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
	return min(capBytes, used+max(0, free-n.store.HeadroomBytes()))
}
