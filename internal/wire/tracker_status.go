package wire

import (
	"fmt"
	"strings"
)

// Limits on a Status.
const (
	MaxRisks      = 100 // listed for one model
	MaxCopiesKept = 64  // more copies than this are not told apart
	maxCensus     = 16  // roles times reaches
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

	// Until the tracker has caught up, its counts are too low and it names no
	// slice as at risk.
	Ready          bool   `json:"ready"`
	CatalogVersion uint64 `json:"catalog_version"`

	Donors    int   `json:"donors"`    // whose copies count
	Newcomers int   `json:"newcomers"` // donors on probation, whose copies do not count yet
	Followers int   `json:"followers"` // donors of any kind that take this tracker's orders
	Suspects  int   `json:"suspects"`  // peers that failed an audit and have not made up for it
	Networks  int   `json:"networks"`  // that the donors are in
	DiskBytes int64 `json:"disk_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	Lack      Lack  `json:"lack"` // zero until the tracker has caught up

	// Enrols says that only enrolled donors count. Otherwise any member can become a donor that counts.
	Enrols bool `json:"enrols"`
	// Enrolled is how many enrolled invites there are. Each lets one donor count.
	Enrolled int `json:"enrolled"`
	// Uncounted is how many established donors keep copies that do not count.
	Uncounted int `json:"uncounted"`
	// SharingInvites is how many of the uncounted donors have an enrolled invite that another donor is using.
	SharingInvites int `json:"sharing_invites"`

	Orders int `json:"orders"` // being carried out
	// AtRest says that the tracker has followers, and nothing more for them to do.
	AtRest bool `json:"at_rest"`

	// Versions says what the tracker runs, and then what most of its peers do.
	Versions []VersionCount `json:"versions"`
}

// Lack is what donors must add, at the least, for every model to reach the Floor.
// It is zero if they give enough.
type Lack struct {
	Bytes int64 `json:"bytes"`
	// So many more donors would do, if each gave DonorBytes as a typical one does now.
	Donors     int   `json:"donors"`
	DonorBytes int64 `json:"donor_bytes"`
}

// Census counts the live peers of one role and reach.
type Census struct {
	Role  string `json:"role"`
	Reach string `json:"reach"`
	Count int    `json:"count"`
}

// ModelStatus says how well a model is kept. Only donors' copies are counted.
type ModelStatus struct {
	Name      string `json:"name"`
	Slices    int    `json:"slices"`
	MinCopies int    `json:"least_copies"`
	Bytes     int64  `json:"bytes"`
	ByCopies  []int  `json:"by_copies"` // how many slices have 0, 1, 2... copies

	AtRisk  int    `json:"at_risk"`  // slices with fewer copies than promised
	ByCause []int  `json:"by_cause"` // how many of those for each Cause
	Risks   []Risk `json:"risks"`    // the worst of them

	// ReadyInS is when the last of them will have its copies, at the recent pace.
	// It is zero if none is at risk, or if there is no telling.
	ReadyInS int `json:"ready_in_s"`
}

// Why returns ByCause in words, such as "copying: 3, no room: 12".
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

// The causes.
const (
	CauseCopying   Cause = iota // copies are under way
	CauseQueued                 // it is waiting its turn
	CauseNoRoom                 // no donor that lacks it has room
	CauseFewDonors              // there are not enough donors
	CauseNoSource               // no live peer has it
	Causes                      // the number of causes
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
		c.string(&census.Role, MaxNameBytes)
		c.string(&census.Reach, MaxNameBytes)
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
	if c.ended() {
		return
	}
	list(c, &m.Versions, MaxVersionCounts, (*codec).versionCount)
}

func (c *codec) modelStatus(m *ModelStatus) {
	c.string(&m.Name, MaxNameBytes)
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
