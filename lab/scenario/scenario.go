// Package scenario reads the files that say who is in a swarm, on what links,
// what they ask for and what goes wrong. docs/contributing/scenarios.md gives their meaning.
//
// Sizes are the real model's, in decimal units; times are seconds.
package scenario

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Scenario is one checked scenario file.
type Scenario struct {
	// Web says that the one seed is a web server.
	Web bool `yaml:"-" json:",omitzero"`

	Name string `yaml:"name"`
	Seed int64  `yaml:"seed"`
	// Scale is how many times smaller the run's weights are than the real ones.
	Scale  float64 `yaml:"scale"`
	LimitS float64 `yaml:"limit_s"`
	Models []Model `yaml:"models"`
	Groups []Group `yaml:"groups"`
	Events []Event `yaml:"events,omitempty,flow"`
}

// Model is a synthetic mixture-of-experts model.
type Model struct {
	Name   string `yaml:"name"`
	Layers int    `yaml:"layers,omitempty"`
	// Experts is how many experts each layer has.
	Experts   int       `yaml:"experts,omitempty"`
	TopK      int       `yaml:"top_k,omitempty"`
	SliceMB   float64   `yaml:"slice_mb"`
	DenseMB   float64   `yaml:"dense_mb"`
	TokenMs   float64   `yaml:"token_ms"`
	Routing   Routing   `yaml:"routing,flow"`
	Published Published `yaml:"published"`
	// StagedS is for how long donors copy the model before it is published.
	StagedS float64 `yaml:"staged_s,omitempty" json:",omitzero"`
}

// MB is the real size of the whole model.
func (m *Model) MB() float64 { return m.DenseMB + float64(m.Layers*m.Experts)*m.SliceMB }

// Routing says which experts tokens pick: by a law, or by replaying Traces.
type Routing struct {
	Hot      int      `yaml:"hot"`
	HotShare float64  `yaml:"hot_share"`
	Zipf     float64  `yaml:"zipf"`
	Topics   int      `yaml:"topics"`
	Reuse    float64  `yaml:"reuse"`
	Traces   []string `yaml:"traces,omitempty"`

	// Conversations pools what Traces hold.
	Conversations []Conversation `yaml:"-"`
}

// Group is a number of nodes drawn from the same distributions.
type Group struct {
	Name  string `yaml:"name"`
	Role  Role   `yaml:"role"`
	Count int    `yaml:"count"`
	// DiskGB is the most that each node may store. Nil means no limit.
	DiskGB *Range    `yaml:"disk_gb,omitempty,flow"`
	Links  []Link    `yaml:"links,flow"`
	NAT    NATShares `yaml:"nat,omitempty,flow"`
	Churn  *Churn    `yaml:"churn,omitempty,flow"`
	// Arrive says when the nodes join. Nil means that they are running before the clock starts.
	Arrive *Arrive `yaml:"arrive,omitempty,flow"`
	Chat   *Chat   `yaml:"chat,omitempty,flow"`
	// StayS is how long a chatter stays after its last turn. Nil means that it stays to the end of the run.
	StayS     *float64  `yaml:"stay_s,omitempty"`
	Misbehave Misbehave `yaml:"misbehave,omitempty,flow"`
	// Exaggerate is the share that lies about its waits and its link, to be served sooner.
	Exaggerate float64 `yaml:"exaggerate,omitempty"`
}

// Link is a class of access link.
type Link struct {
	// Share is the part of the group that has this class of link. It may be left out if there is only one class.
	Share    *float64 `yaml:"share,omitempty"`
	DownMbit float64  `yaml:"down"`
	UpMbit   float64  `yaml:"up"`
	// DelayMs is the link's one-way delay.
	DelayMs float64 `yaml:"delay_ms"`

	// LossPercent is the percentage of packets lost in each direction, or nil for none. Only kernel and virtual links lose
	// packets.
	LossPercent *float64 `yaml:"loss_percent,omitempty"`
	// BufferMs is the depth of the queue in each direction, or nil for DefaultBufferMs. Only kernel and virtual links have
	// queues.
	BufferMs *float64 `yaml:"buffer_ms,omitempty"`
	// TCPOnly means that a firewall drops all UDP. Only kernel and virtual links have one.
	TCPOnly bool `yaml:"tcp_only,omitempty" json:",omitzero"`
	// SeedsUplink means that a tracker sends through the first seed's uplink, as under `kestrel host`. Only virtual links play that.
	SeedsUplink bool `yaml:"seeds_uplink,omitempty" json:",omitzero"`
}

// DefaultBufferMs is the depth of a link's queue in each direction, unless it says otherwise.
const DefaultBufferMs = 100

// NATShares are the shares of a group behind each kind of NAT.
type NATShares struct {
	Cone      float64 `yaml:"cone"`
	Symmetric float64 `yaml:"symmetric"`
}

// Churn takes a share of a group each hour, as a Poisson process.
type Churn struct {
	PerHour float64 `yaml:"per_hour"`
	// How is the way in which churn ends a node, and must be Kill or Leave.
	How      Action `yaml:"how"`
	Replaced bool   `yaml:"replaced"`
}

// Arrive spreads a group's starts over time.
type Arrive struct {
	FromS float64 `yaml:"from_s"`
	OverS float64 `yaml:"over_s"`
	Shape Shape   `yaml:"shape"`
}

// Chat is what each chatter of a group asks for.
type Chat struct {
	Model        string `yaml:"model"`
	Turns        int    `yaml:"turns"`
	PromptTokens Range  `yaml:"prompt_tokens"`
	ReplyTokens  Range  `yaml:"reply_tokens"`
	ThinkS       Range  `yaml:"think_s"`
}

// Misbehave holds the disjoint shares of a group that have each Misbehaviour.
type Misbehave struct {
	Corrupt float64 `yaml:"corrupt"`
	Boast   float64 `yaml:"boast"`
	Stall   float64 `yaml:"stall"`
	Leech   float64 `yaml:"leech"`
}

// Event is a fault that hits Count nodes, or a Share, of the group Who.
type Event struct {
	AtS   float64  `yaml:"at_s"`
	Do    Action   `yaml:"do"`
	Who   string   `yaml:"who"`
	Count *int     `yaml:"count,omitempty"`
	Share *float64 `yaml:"share,omitempty"`
	Pick  Pick     `yaml:"pick,omitempty"`
	// ForS is how long the fault lasts. Nil means that it is never undone.
	ForS   *float64 `yaml:"for_s,omitempty"`
	Factor *float64 `yaml:"factor,omitempty"`
}

// Load reads and checks the scenario at path, and the traces that it names.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse checks the scenario in text, whose traces are relative to dir.
// An unknown key is an error.
func Parse(text []byte, dir string) (*Scenario, error) {
	s := &Scenario{Scale: 1}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, err
	}
	for i := range s.Models {
		if err := s.Models[i].loadTraces(dir); err != nil {
			return nil, fmt.Errorf("model %q: %w", s.Models[i].Name, err)
		}
	}
	for i := range s.Groups {
		if g := &s.Groups[i]; g.Role == Web {
			g.Role = Seed
			s.Web = true
		}
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

// Reduce keeps a fraction of each group of volunteers, and of the victims that
// events count among them, for a machine that cannot hold them all. It adds the
// fraction to the name, so that the figures are not taken for the full scenario's.
func (s *Scenario) Reduce(fraction float64) error {
	if !positive(fraction) || fraction > 1 {
		return fmt.Errorf("a fraction must be above 0 and at most 1, not %v", fraction)
	}
	if fraction < 1 {
		s.Name = fmt.Sprintf("%s at %g", s.Name, fraction)
	}
	reduce := func(count *int, g *Group) {
		if count != nil && *count > 0 && (g.Role == Donor || g.Role == Chatter) {
			*count = max(1, int(math.Round(float64(*count)*fraction)))
		}
	}
	for i := range s.Groups {
		reduce(&s.Groups[i].Count, &s.Groups[i])
	}
	for _, e := range s.Events {
		reduce(e.Count, s.Group(e.Who))
	}
	return nil
}

// NeedsRealLinks reports whether any link has a loss_percent, a buffer_ms, tcp_only or seeds_uplink.
func (s *Scenario) NeedsRealLinks() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool {
		return slices.ContainsFunc(g.Links, func(l Link) bool { return l.LossPercent != nil || l.BufferMs != nil || l.TCPOnly || l.SeedsUplink })
	})
}

// Model returns the model of that name, or nil.
func (s *Scenario) Model(name string) *Model {
	for i := range s.Models {
		if s.Models[i].Name == name {
			return &s.Models[i]
		}
	}
	return nil
}

// Group returns the group of that name, or nil.
func (s *Scenario) Group(name string) *Group {
	for i := range s.Groups {
		if s.Groups[i].Name == name {
			return &s.Groups[i]
		}
	}
	return nil
}
