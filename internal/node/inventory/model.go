package inventory

import (
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// These constants say why the catalogue no longer lists a version of a model.
const (
	// Replaced means that the operator has published another version under the same name.
	Replaced = "replaced"
	// Withdrawn means that the operator has removed the model from the catalogue.
	Withdrawn = "withdrawn"
	// Disowned means that the version was signed only with a key that has been stolen. A user gets it only by asking
	// for NAME@VERSION.
	Disowned = "disowned"
)

// These constants say why a version that a chatter has preloaded cannot answer.
const (
	// Staged means that the operator has yet to release the version. NAME@staged stands for it.
	Staged = "staged"
	// Cancelled means that the operator has withdrawn the version, or staged another, before its release.
	Cancelled = "cancelled"
)

// Model describes a published model, and how much of it is on this machine.
type Model struct {
	catalog.Model
	// Version is the start of the hash of the model's manifest.
	Version string `json:"version"`
	// Retired is Replaced, Withdrawn, Disowned, Staged or Cancelled, or is empty if the catalogue offers this version.
	Retired string `json:"retired,omitzero"`
	// Layers and Experts are zero until the model's manifest has been fetched.
	Layers  int `json:"layers,omitzero"`
	Experts int `json:"experts,omitzero"`
	// ContextTokens is the context that the model has on this machine, or would get. Only the chat APIs' list has it, if it is known.
	ContextTokens int `json:"-"`
	// LocalSlices and LocalBytes say how much of the model is on this machine's disk.
	LocalSlices int   `json:"local_slices"`
	LocalBytes  int64 `json:"local_bytes"`
	// Kept means that a chatter's owner has asked for all of this version, so that only a removal deletes its slices.
	Kept bool `json:"kept,omitzero"`
	// Files lists the user's files from which a chatter reads some of those slices in place.
	Files []string `json:"files,omitzero"`
	// Loaded means that a chatter has the model in memory, ready for the next chat.
	Loaded  bool    `json:"loaded,omitzero"`
	Running Running `json:"running,omitzero"`
	// IdleGoal says how much of the model a chatter fetches in the background.
	IdleGoal Goal `json:"idle_goal,omitzero"`
	// IdleHalted, unless it is empty, says why the chatter is not fetching the model in the background just now.
	IdleHalted string `json:"idle_halted,omitzero"`
}

// Running describes a model that is loaded.
type Running struct {
	// Chats counts the chats that are computing or waiting to.
	Chats int `json:"chats"`
	// UnloadsAt is zero while there are chats, and if the model may stay for ever.
	UnloadsAt time.Time `json:"unloads_at,omitzero"`
	// Device, ContextTokens and MemoryBytes are zero for a synthetic model, and until a real one has finished loading.
	Device        string `json:"device,omitzero"`
	ContextTokens int    `json:"context_tokens,omitzero"`
	MemoryBytes   int64  `json:"memory_bytes"`
}

// Unreleased reports whether this version has been preloaded, and cannot answer.
func (m Model) Unreleased() bool { return m.Retired == Staged || m.Retired == Cancelled }

// Ref returns the name that a user types to get exactly this version of the model.
func (m Model) Ref() string {
	if m.Retired == "" {
		return m.Name
	}
	return m.Name + "@" + m.Version
}

// VersionOf returns the short name of a version: the start of its manifest's hash, which is the same on every machine.
func VersionOf(h manifest.Hash) string { return h.String()[:12] }

// IsVersion reports whether text, the VERSION of NAME@VERSION, names the manifest with hash h. It may be longer than
// what VersionOf gives, but not shorter, since a few digits could match another version.
func IsVersion(h manifest.Hash, text string) bool {
	return strings.HasPrefix(text, VersionOf(h)) && strings.HasPrefix(h.String(), text)
}

// FullName returns NAME@VERSION, which a user types to get exactly this version of a model.
func FullName(m *manifest.Manifest) string { return m.Name() + "@" + VersionOf(m.Hash()) }

// Goal says how much of a model a chatter fetches while its link is idle.
type Goal string

// These are the goals that a chatter can have for a model.
const (
	// GoalNone fetches nothing of the model in the background.
	GoalNone Goal = ""
	// GoalLikely fetches the slices that the next turn will probably need. Only the model that was last chosen can
	// have this goal.
	GoalLikely Goal = "likely"
	// GoalFill fetches the whole model, because its chats need most of it. GoalLikely turns into this goal by itself.
	GoalFill Goal = "fill"
	// GoalWhole fetches the whole model, because the user has asked for that.
	GoalWhole Goal = "whole"
)
