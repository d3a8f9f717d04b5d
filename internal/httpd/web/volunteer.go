package web

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
)

// Volunteer returns the page of a process that runs a chatter, a donor or both. The function nodes returns the nodes that
// have started, of which there must be at least one. The caller must also mount Controls, which the page's buttons use.
func Volunteer(nodes func() []node.Member, traffic func() limits.Status) http.Handler {
	v := volunteer{nodes, traffic}
	mux := newSite("volunteer.html", v.state, v.grid)
	mux.Handle("GET /ui/forecast", jsonHandler(v.forecast))
	mux.Handle("GET /ui/donated", jsonHandler(v.donated))
	mux.Handle("GET /ui/versions", jsonHandler(func(r *http.Request) (any, error) { return heldVersions(nodes(), r.FormValue("model"), nil), nil }))
	return selfContained(mux)
}

type volunteer struct {
	nodes   func() []node.Member
	traffic func() limits.Status
}

type volunteerState struct {
	Models []catalog.Model `json:"models"`
	// BestFits names the quantisation that suits this machine, of each model that has several.
	BestFits []string `json:"best_fits"`
	// Withdrawn names the models that are no longer published, but are still on this machine. A name may come twice.
	Withdrawn []string `json:"withdrawn"`
	Trackers  int      `json:"trackers"`
	// NewerRelease is the number of a later version of Kestrel that the swarm runs, or is empty.
	NewerRelease string `json:"newer_release"`
	// ShutOut is the reason why the trackers reject this machine. It is empty if they accept it.
	ShutOut       string `json:"shut_out"`
	SentBytes     int64  `json:"sent_bytes"`
	ReceivedBytes int64  `json:"received_bytes"`
	// Traffic has the totals that are kept across restarts. SentBytes and ReceivedBytes count only since this process
	// started.
	Traffic limits.Status  `json:"traffic"`
	Paths   map[string]int `json:"paths"`
	Waiting waiting        `json:"waiting"`
	Donor   *donation      `json:"donor"`
}

type waiting struct {
	Slices int   `json:"slices"`
	Bytes  int64 `json:"bytes"`
	Peers  int   `json:"peers"`
	// ReceivedBytes leaves out what a donor in the same process has received.
	ReceivedBytes  int64 `json:"received_bytes"`
	LimitBytesPerS int64 `json:"limit_bytes_per_s"`

	FirstToken *estimate.FirstToken `json:"first_token"`
	ShutOut    string               `json:"shut_out"`
	// Saving means that a finished reply is waiting for its weights to reach the disk.
	Saving bool `json:"saving"`
}

type donation struct {
	Slices    int   `json:"slices"`
	UsedBytes int64 `json:"used_bytes"`
	CapBytes  int64 `json:"cap_bytes"`
	// RoomBytes is as much of CapBytes as the disk has room for.
	RoomBytes int64 `json:"room_bytes"`
}

func (v volunteer) state(*http.Request) (any, error) {
	nodes := v.nodes()
	first := volunteerOf(nodes[0])
	s := volunteerState{
		Models:    append([]catalog.Model{}, first.Metadata().Catalog().Models...),
		Withdrawn: []string{},
		Trackers:  first.TrackerClient().Connected(),
		ShutOut:   first.ShutOut(),
		Traffic:   v.traffic(),
		Paths:     make(map[string]int),

		NewerRelease: first.NewerRelease(),
	}
	// A model that embeds or reranks cannot chat.
	s.Models = slices.DeleteFunc(s.Models, func(m catalog.Model) bool { return m.Facts.Purpose != gguf.Chat })
	s.BestFits = estimate.BestFits(s.Models, chatter.MemoryBytes())
	for _, n := range nodes {
		s.add(n)
	}
	return s, nil
}

// volunteerOf returns the part that donors and chatters have in common.
func volunteerOf(n node.Member) *node.Volunteer {
	if donor, ok := n.(*node.Donor); ok {
		return donor.Volunteer
	}
	return n.(*node.Chatter).Volunteer
}

func (s *volunteerState) add(n node.Member) {
	stats := volunteerOf(n).Stats()
	s.Withdrawn = append(s.Withdrawn, volunteerOf(n).WithdrawnHere()...)
	s.SentBytes += stats.SentBytes
	s.ReceivedBytes += stats.ReceivedBytes
	for path, neighbours := range stats.Paths {
		s.Paths[network.Path(path).String()] += neighbours
	}
	switch n := n.(type) {
	case *node.Donor:
		used, capBytes := n.Store().Room.Usage()
		s.Donor = &donation{n.Store().Len(), used, capBytes, n.Store().Room.CapacityBytes()}
	case *node.Chatter:
		p, _ := n.Progress(context.Background()) // Only a chatter in another process can fail to say.
		s.Waiting = waiting{stats.AwaitedSlices, stats.AwaitedBytes, stats.Sources, stats.ReceivedBytes, n.DownloadLimit(), p.FirstToken, n.ShutOut(), p.Saving}
	}
}

// forecast estimates what a first chat with a model will download. It returns null if no chatter is running, as on a donor
// whose owner has not chatted, because opening the page should not start one.
func (v volunteer) forecast(r *http.Request) (any, error) {
	for _, n := range v.nodes() {
		if n, ok := n.(*node.Chatter); ok {
			promptBytes, _ := strconv.Atoi(r.FormValue("prompt_bytes")) // Without it, the prompt is a typical one.
			f, err := n.Forecast(r.Context(), r.FormValue("model"))
			return f.ForPrompt(promptBytes), err
		}
	}
	return nil, nil
}

// donated returns what the donor, if one is running, holds and has sent of each version. That takes a pass over all of its slices.
func (v volunteer) donated(*http.Request) (any, error) {
	for _, n := range v.nodes() {
		if n, ok := n.(*node.Donor); ok {
			return n.Donated(), nil
		}
	}
	return []inventory.Donated{}, nil
}

// These constants are the states that the volunteer's map shows for a slice, such as absent or arriving. They are in the
// same order as the map's colours in volunteer.js.
const (
	elsewhere byte = iota
	arriving
	donated
	fetched
)

type volunteerGrid struct {
	grid
	LocalSlices int   `json:"local_slices"`
	LocalBytes  int64 `json:"local_bytes"`
	// Fetched means that the owner's chats have some of the model, which can be removed.
	Fetched    bool           `json:"fetched"`
	IdleGoal   inventory.Goal `json:"idle_goal"`
	IdleHalted string         `json:"idle_halted"`
	// FirstReplyBytes is how much a first chat needs by the end of its reply. The page shows it when no chatter is running
	// to make a full forecast.
	FirstReplyBytes int64 `json:"first_reply_bytes"`
	// OtherVersions lists what the owner's chats have of the model's other versions, which Remove deletes too.
	OtherVersions []heldVersion `json:"other_versions"`
}

// A heldVersion is what the owner's chats have of one version of a model.
type heldVersion struct {
	Version string `json:"version"`
	Bytes   int64  `json:"bytes"`
}

// heldVersions lists the versions of a model of which the owner's chats have a slice. It leaves out except, which may be nil, and
// its slices.
func heldVersions(nodes []node.Member, name string, except *manifest.Manifest) []heldVersion {
	held := []heldVersion{}
	skipped := make(map[manifest.Hash]bool)
	var versions []*manifest.Manifest
	for _, n := range nodes {
		for _, m := range volunteerOf(n).Metadata().All() {
			isThis := func(other *manifest.Manifest) bool { return other != nil && other.Hash() == m.Hash() }
			if m.Name() == name && !isThis(except) && !slices.ContainsFunc(versions, isThis) {
				versions = append(versions, m)
			}
		}
	}
	for i := 0; except != nil && versions != nil && i < except.Len(); i++ {
		skipped[except.Slice(i).Hash] = true
	}
	for _, m := range versions {
		version := heldVersion{Version: inventory.VersionOf(m.Hash())}
		for i := range m.Len() {
			slice := m.Slice(i)
			isFetched := func(n node.Member) bool { return whereIs(n, slice, len(nodes) == 1) == fetched }
			if !skipped[slice.Hash] && slices.ContainsFunc(nodes, isFetched) {
				version.Bytes += int64(slice.Bytes)
			}
		}
		if version.Bytes > 0 {
			held = append(held, version)
		}
	}
	return held
}

func (v volunteer) grid(r *http.Request) (any, error) {
	nodes := v.nodes()
	m, err := volunteerOf(nodes[0]).TrackerClient().Model(r.Context(), r.FormValue("model"))
	if err != nil {
		return nil, fmt.Errorf("cannot show the model's slices: %w", err)
	}
	g := volunteerGrid{grid: newGrid(m, make([]byte, m.Len())), OtherVersions: heldVersions(nodes, m.Name(), m)}
	_, g.FirstReplyBytes = estimate.FirstChat(m.Layout)
	for _, n := range nodes {
		if n, ok := n.(*node.Chatter); ok {
			g.IdleGoal, g.IdleHalted = n.IdleGoal(m)
		}
	}
	for i := range g.Cells {
		slice := m.Slice(i)
		for _, n := range nodes {
			g.Cells[i] = max(g.Cells[i], whereIs(n, slice, len(nodes) == 1))
		}
		g.Fetched = g.Fetched || g.Cells[i] == fetched
		if g.Cells[i] == donated || g.Cells[i] == fetched {
			g.LocalSlices++
			g.LocalBytes += int64(slice.Bytes)
		}
	}
	return g, nil
}

func whereIs(n node.Member, slice manifest.Slice, isAlone bool) byte {
	_, isDonor := n.(*node.Donor)
	// The other role's slices are on this machine even while its node is not running.
	siblingHas := isAlone && volunteerOf(n).Store().Sibling.Has(slice.Hash)
	switch chunks := volunteerOf(n).Store().Have(slice.Hash).Len(); {
	case isDonor && siblingHas:
		return fetched
	case siblingHas && chunks < slice.Chunks():
		return donated
	case chunks == 0:
		return elsewhere
	case chunks < slice.Chunks():
		return arriving
	case isDonor:
		return donated
	}
	return fetched
}
