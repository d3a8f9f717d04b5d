package inventory

import (
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// What may have become of a version that the catalogue no longer lists.
const (
	Replaced  = "replaced"
	Withdrawn = "withdrawn"
	Disowned  = "disowned" // only a stolen key vouches for it, so its bare name never stands for it
)

// Model describes a published model, and how much of it is on this machine.
type Model struct {
	catalog.Model
	Version     string `json:"version"`
	Retired     string `json:"retired,omitzero"` // Replaced, Withdrawn, Disowned, or empty for a listed model
	Layers      int    `json:"layers,omitzero"`  // this and Experts are known once the manifest has been fetched
	Experts     int    `json:"experts,omitzero"`
	LocalSlices int    `json:"local_slices"`
	LocalBytes  int64  `json:"local_bytes"`
	Loaded      bool   `json:"loaded,omitzero"`      // an engine is kept ready for it
	IdleGoal    Goal   `json:"idle_goal,omitzero"`   // what of it is fetched while the link is idle
	IdleHalted  string `json:"idle_halted,omitzero"` // why that is not going on just now
}

// Ref returns what a user types to get this very version.
func (m Model) Ref() string {
	if m.Retired == "" {
		return m.Name
	}
	return m.Name + "@" + m.Version
}

// versionOf returns the start of a manifest's hash, which is the same on every machine.
func versionOf(h manifest.Hash) string { return h.String()[:12] }

// FullName returns NAME@VERSION, which a user types to get exactly this version of a model.
func FullName(m *manifest.Manifest) string { return m.Name() + "@" + versionOf(m.Hash()) }

// Goal says how much of a model a chatter fetches while its link is idle.
type Goal string

// The goals.
const (
	GoalNone   Goal = ""
	GoalLikely Goal = "likely" // what the next turn is more likely than not to need; only for the model last chosen
	GoalFill   Goal = "fill"   // all of it, because its chats need most of it; GoalLikely turns into this by itself
	GoalWhole  Goal = "whole"  // all of it, because its user has asked
)
