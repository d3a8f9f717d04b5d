package web

import (
	"fmt"
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/catalog"
	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// Volunteer returns the page of a chatter, and of the donor beside it, which may
// be nil. The page chats through the OpenAI API, which it expects under v1/.
func Volunteer(chatter, donor *node.Node) http.Handler {
	v := volunteer{chatter, donor}
	return newSite("volunteer.html", v.state, v.grid)
}

type volunteer struct{ chatter, donor *node.Node }

type volunteerState struct {
	Models        []catalog.Model `json:"models"`
	Trackers      int             `json:"trackers"`
	SentBytes     int64           `json:"sent_bytes"`
	ReceivedBytes int64           `json:"received_bytes"`
	Paths         map[string]int  `json:"paths"`
	Waiting       waiting         `json:"waiting"`
	Donor         *donation       `json:"donor"`
}

type waiting struct {
	Slices    int   `json:"slices"`
	Bytes     int64 `json:"bytes"`
	Peers     int   `json:"peers"`
	BytesPerS int64 `json:"bytes_per_s"`
}

type donation struct {
	Slices    int   `json:"slices"`
	UsedBytes int64 `json:"used_bytes"`
	CapBytes  int64 `json:"cap_bytes"`
}

func (v volunteer) state(*http.Request) (any, error) {
	chats := v.chatter.Stats()
	s := volunteerState{
		Models:   append([]catalog.Model{}, v.chatter.Library().Catalog().Models...),
		Trackers: v.chatter.Directory().Trackers(),
		Paths:    make(map[string]int),
		Waiting:  waiting{chats.AwaitedSlices, chats.AwaitedBytes, chats.Sources, chats.DownBytesPerS},
	}
	s.add(v.chatter)
	if v.donor != nil {
		s.add(v.donor)
		used, capBytes := v.donor.Store().Usage()
		s.Donor = &donation{len(v.donor.Store().List()), used, capBytes}
	}
	return s, nil
}

func (s *volunteerState) add(n *node.Node) {
	stats := n.Stats()
	s.SentBytes += stats.SentBytes + n.Host().RelayedBytes()
	s.ReceivedBytes += stats.ReceivedBytes
	for path, neighbours := range stats.Paths {
		s.Paths[network.Path(path).String()] += neighbours
	}
}

// Where a slice is, in the order of the shades in volunteer.js.
const (
	elsewhere byte = iota
	donated
	arriving
	fetched
)

type volunteerGrid struct {
	grid
	LocalSlices int   `json:"local_slices"`
	LocalBytes  int64 `json:"local_bytes"`
}

func (v volunteer) grid(r *http.Request) (any, error) {
	m, err := v.chatter.Directory().Model(r.Context(), r.FormValue("model"))
	if err != nil {
		return nil, fmt.Errorf("drawing the map: %w", err)
	}
	g := volunteerGrid{grid: newGrid(m, make([]byte, m.Len()))}
	for i := range g.Cells {
		slice := m.Slice(i)
		if g.Cells[i] = v.whereIs(slice); g.Cells[i] == donated || g.Cells[i] == fetched {
			g.LocalSlices++
			g.LocalBytes += int64(slice.Bytes)
		}
	}
	return g, nil
}

func (v volunteer) whereIs(slice manifest.Slice) byte {
	switch chunks := v.chatter.Store().Have(slice.Hash).Len(); {
	case chunks == slice.Chunks():
		return fetched
	case v.donor != nil && v.donor.Store().Has(slice.Hash):
		return donated
	case chunks > 0:
		return arriving
	}
	return elsewhere
}
