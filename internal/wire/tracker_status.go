package wire

import (
	"fmt"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// These constants limit the lengths of the lists in a tracker's Status message.
const (
	// MaxRisks is the most slices at risk that a Status lists for one model.
	MaxRisks = 100
	// MaxCopiesKept is the last bucket of ModelStatus.ByCopies, which also counts the slices with more copies.
	MaxCopiesKept = 64
	// maxCensus is the number of combinations of a peer's role and its kind of NAT, for each of which a Status
	// counts the peers.
	maxCensus = 16
)

// GetStatus asks a tracker how the swarm is doing.
type GetStatus struct{}

// Kind implements Message.
func (*GetStatus) Kind() Kind { return KindGetStatus }

func (*GetStatus) fields(*codec) {}

// Status is one tracker's view of the swarm.
type Status struct {
	Models []ModelStatus `json:"models"`
	Peers  []Census      `json:"peers"`
	// Staged lists the models that donors copy, but that the operator has not released yet.
	Staged []StagedStatus `json:"staged,omitempty"`

	// Ready means that the tracker has heard from the whole swarm since it started. Until
	// then its counts are too low, and it lists no slice as at risk.
	Ready          bool   `json:"ready"`
	CatalogVersion uint64 `json:"catalog_version"`

	// Donors is the number of donors whose copies count toward the promised number.
	Donors int `json:"donors"`
	// Newcomers is the number of donors on probation, whose copies do not count yet.
	Newcomers int `json:"newcomers"`
	// Followers is the number of donors, counted or not, that take their orders from this tracker.
	Followers int `json:"followers"`
	// Suspects is the number of peers that failed an audit and have not passed enough since.
	Suspects int `json:"suspects"`
	// Networks is the number of different subnets that the counted donors are in.
	Networks  int   `json:"networks"`
	DiskBytes int64 `json:"disk_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// RetiredBytes is the part of FreeBytes that withdrawn and replaced versions fill. Donors free it only on a proof, or a discard.
	RetiredBytes int64 `json:"retired_bytes"`
	// ChosenDiskBytes and ChosenFreeBytes are the parts of DiskBytes and FreeBytes on donors that take only the models that they name.
	ChosenDiskBytes int64 `json:"chosen_disk_bytes,omitzero"`
	ChosenFreeBytes int64 `json:"chosen_free_bytes,omitzero"`
	// Lack is the disk space that donors still need to add. It is zero until the tracker is Ready.
	Lack Lack `json:"lack"`

	// Enrols says that only enrolled donors count. Otherwise any member can become a donor that counts.
	Enrols bool `json:"enrols"`
	// KeepsSurplus means that no surplus copy is deleted to make room, because the operator has not said whom to trust.
	KeepsSurplus bool `json:"keeps_surplus"`
	// Enrolled is how many enrolled invites there are. Each lets one donor count.
	Enrolled int `json:"enrolled"`
	// Uncounted is how many established donors keep copies that do not count.
	Uncounted int `json:"uncounted"`
	// SharingInvites is how many of the uncounted donors have an enrolled invite that another donor is using.
	SharingInvites int `json:"sharing_invites"`

	// Orders is the number of orders that donors are carrying out now.
	Orders int `json:"orders"`
	// AtRest means that some donors take this tracker's orders, and that it has no more work for them.
	AtRest bool `json:"at_rest"`

	// Versions lists the tracker's own release first, and then its peers' releases, the commonest first.
	Versions []VersionCount `json:"versions"`

	// Claims is what the peers say of their chats and their upload.
	Claims Claims `json:"claims"`
	// Gifts lists the enrolled donors. A tracker sends it only to the holder of the signing key.
	Gifts []Gift `json:"-"`
}

// Vouches reports whether the operator answers for the donors that are counted. Otherwise they may all be one stranger with no disk.
func (m *Status) Vouches() bool { return !m.KeepsSurplus }

// Lack is the least disk space that donors must add for every slice to have its promised three copies. It is
// zero if they give enough.
type Lack struct {
	Bytes int64 `json:"bytes"`
	// Donors is how many more donors would supply the missing space, if each
	// gave DonorBytes, as a typical donor does now.
	Donors     int   `json:"donors"`
	DonorBytes int64 `json:"donor_bytes"`
}

// Census counts the live peers of one role and reach.
type Census struct {
	Role  string `json:"role"`
	Reach string `json:"reach"`
	Count int    `json:"count"`
}

// ModelStatus says how many copies a model's slices have. Only donors' copies are counted.
type ModelStatus struct {
	Name      string `json:"name"`
	Slices    int    `json:"slices"`
	MinCopies int    `json:"least_copies"`
	Bytes     int64  `json:"bytes"`
	// MinClaimed is like MinCopies, with the copies of the donors that enrolment leaves out.
	MinClaimed int `json:"least_claimed"`
	// ByCopies is a histogram: element n is the number of slices that have n copies.
	ByCopies []int `json:"by_copies"`

	// AtRisk is the number of slices with fewer copies than promised.
	AtRisk int `json:"at_risk"`
	// ByCause is the number of slices at risk for each Cause.
	ByCause []int `json:"by_cause"`
	// Risks lists the slices at risk that have the fewest copies.
	Risks []Risk `json:"risks"`

	// ReadyInS estimates the seconds until every slice has its promised copies, at the recent rate of
	// copying. It is zero if no slice is at risk, or if no estimate is possible.
	ReadyInS int `json:"ready_in_s"`
}

// StagedStatus is the status of a staged model. It names the version, since the operator may stage another under the same name.
type StagedStatus struct {
	ModelStatus
	Manifest manifest.Hash `json:"manifest"`
}

// Why returns, in words, how many of a model's slices are at risk for each cause, such as "copying: 3, no
// room: 12".
func (m *ModelStatus) Why() string {
	var causes []string
	for cause, count := range m.ByCause {
		if count > 0 {
			causes = append(causes, fmt.Sprintf("%s: %d", Cause(cause), count))
		}
	}
	return strings.Join(causes, ", ")
}

// Risk names a slice that has fewer copies than promised.
type Risk struct {
	Index  uint32 `json:"index"`
	Copies int    `json:"copies"`
	Cause  Cause  `json:"cause"`
}

// Cause says why a slice has too few copies.
type Cause uint8

// These are the reasons for which a slice may have too few copies.
const (
	// CauseCopying means that donors are fetching more copies of the slice now.
	CauseCopying Cause = iota
	// CauseQueued means that the slice is waiting for a donor to be free to fetch it.
	CauseQueued
	// CauseNoRoom means that no donor without the slice has disk space for it.
	CauseNoRoom
	// CauseFewDonors means that no donor could add a copy, whatever its room. Each has one, is in a network that has all
	// that count there, or is too old for a staged model.
	CauseFewDonors
	// CauseNoSource means that no connected peer has the slice.
	CauseNoSource
	// Causes is the number of different values that a Cause can have.
	Causes
)

func (c Cause) String() string {
	return [...]string{"copying", "queued", "no room", "too few donors", "no source"}[c]
}

// MarshalText writes the cause in words.
func (c Cause) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (c *Cause) UnmarshalText(text []byte) error {
	for cause := range Causes {
		if cause.String() == string(text) {
			*c = cause
			return nil
		}
	}
	return ErrMalformed
}

// Kind implements Message.
func (*Status) Kind() Kind { return KindStatus }

func (m *Status) fields(c *codec) {
	list(c, &m.Models, MaxModels, (*codec).modelStatus)
	list(c, &m.Peers, maxCensus, func(c *codec, census *Census) {
		c.label(&census.Role)
		c.label(&census.Reach)
		number(c, &census.Count)
	})
	c.bool(&m.Ready)
	number(c, &m.CatalogVersion)
	number(c, &m.Donors)
	number(c, &m.Newcomers)
	number(c, &m.Followers)
	number(c, &m.Suspects)
	number(c, &m.Networks)
	number(c, &m.DiskBytes)
	number(c, &m.FreeBytes)
	number(c, &m.Lack.Bytes)
	number(c, &m.Lack.Donors)
	number(c, &m.Lack.DonorBytes)
	number(c, &m.Orders)
	c.bool(&m.AtRest)
	c.bool(&m.Enrols)
	number(c, &m.Enrolled)
	number(c, &m.Uncounted)
	number(c, &m.SharingInvites)
	list(c, &m.Versions, MaxVersionCounts, (*codec).versionCount)
	c.bool(&m.KeepsSurplus)
	list(c, &m.Staged, MaxModels, func(c *codec, staged *StagedStatus) {
		c.modelStatus(&staged.ModelStatus)
		c.fixed(staged.Manifest[:])
	})
	c.claims(&m.Claims)
	list(c, &m.Gifts, MaxGifts, (*codec).gift)
	for i := range m.Models {
		number(c, &m.Models[i].MinClaimed)
	}
	for i := range m.Staged {
		number(c, &m.Staged[i].MinClaimed)
	}
	if c.ended() {
		return
	}
	number(c, &m.RetiredBytes)
	if c.ended() {
		return
	}
	number(c, &m.ChosenDiskBytes)
	number(c, &m.ChosenFreeBytes)
}

func (c *codec) modelStatus(m *ModelStatus) {
	c.label(&m.Name)
	number(c, &m.Slices)
	number(c, &m.MinCopies)
	number(c, &m.Bytes)
	list(c, &m.ByCopies, MaxCopiesKept+1, number[int])
	number(c, &m.AtRisk)
	number(c, &m.ReadyInS)
	list(c, &m.ByCause, int(Causes), number[int])
	list(c, &m.Risks, MaxRisks, func(c *codec, r *Risk) {
		number(c, &r.Index)
		number(c, &r.Copies)
		bounded(c, &r.Cause, Causes-1)
	})
}
