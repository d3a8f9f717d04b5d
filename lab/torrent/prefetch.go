//go:build linux

package torrent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// prefetchEvery is how often a chatter reads what the others have used.
const prefetchEvery = 500 * time.Millisecond

// usage is a file to which every chatter of a model adds a line for each slice
// that it uses. It stands in for the counts that Kestrel's trackers keep.
type usage string

func (u usage) add(chatter int, used []int) error {
	var lines []byte
	for _, slice := range used {
		lines = fmt.Appendln(lines, chatter, slice)
	}
	f, err := os.OpenFile(string(u), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(lines)
	return errors.Join(err, f.Close())
}

// demand counts the chatters that used each slice, against those that got as far as its layer.
func (u usage) demand(layerOf func(slice int) int) (demand []wire.Demand) {
	text, _ := os.ReadFile(string(u)) // The file is missing until some chatter has used a slice.
	users := chatters{}
	reached := chatters{}
	for line := range strings.Lines(string(text)) {
		var chatter, slice int
		if _, err := fmt.Sscanln(line, &chatter, &slice); err == nil && strings.HasSuffix(line, "\n") {
			users.add(slice, chatter)
			reached.add(layerOf(slice), chatter)
		}
	}
	for slice, who := range users {
		demand = append(demand, wire.Demand{Index: uint32(slice), Asked: len(who), Of: len(reached[layerOf(slice)])})
	}
	return demand
}

// chatters holds a set of chatters for each slice, or for each layer.
type chatters map[int]map[int]bool

func (c chatters) add(key, chatter int) {
	if c[key] == nil {
		c[key] = map[int]bool{}
	}
	c[key][chatter] = true
}

// prefetch has libtorrent fetch the slices that Kestrel would, until it exits or ctx ends.
func (p *peer) prefetch(ctx context.Context, m *manifest.Manifest, u usage) {
	var listed []int
	for {
		var likely []int
		for _, use := range schedule.Likely(u.demand(m.Layer)) {
			likely = append(likely, int(use.Index))
		}
		if !slices.Equal(likely, listed) && p.send(order{Do: "prefetch", Model: m.Name(), Slices: likely}) != nil {
			return
		}
		listed = likely
		select {
		case <-time.After(prefetchEvery):
		case <-ctx.Done():
			return
		}
	}
}
