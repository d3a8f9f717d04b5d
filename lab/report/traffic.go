package report

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Traffic holds the figures that come from the links' counts. Bytes of weights
// are at real size.
type Traffic struct {
	SeedShare       float64 `json:"seed_share"`
	SeedRepeats     float64 `json:"seed_repeats"`
	TrackerShare    float64 `json:"tracker_share"`
	RelayShare      float64 `json:"relay_share"`
	Overfetch       float64 `json:"overfetch"`
	ReceivedBytes   int64   `json:"chatters_received_bytes"`
	ControlBytes    int64   `json:"control_bytes_per_node"`
	UploadedBytes99 int64   `json:"volunteer_uploaded_bytes_p99"`
}

func trafficOf(rec *Record) Traffic {
	scale := rec.Plan.Scenario.Scale
	by := map[scenario.Role]Bytes{}
	var relayed, control int64
	var uploads []int64
	for _, n := range rec.Nodes {
		sum := by[n.Role]
		sum.Sent += n.Sent
		sum.SentToChatters += n.SentToChatters
		sum.Received += n.Received
		by[n.Role] = sum
		relayed += n.Relayed
		control += n.Control
		if n.Role == scenario.Donor || n.Role == scenario.Chatter {
			uploads = append(uploads, int64(float64(n.Sent)*scale)+n.Control)
		}
	}
	slices.Sort(uploads)

	// The links cannot tell which turn a byte was for, so a turn that is left
	// out of the times still has its floor here if it finished. What was
	// fetched for one that never did counts against us.
	floorBytes := 0.0
	for _, t := range rec.Turns {
		if !t.Struck || !t.failed() {
			floorBytes += math.Round(float64(t.FloorS) * t.DownMbit * 1e6 / 8)
		}
	}
	received := by[scenario.Chatter].Received
	return Traffic{
		SeedShare:       ratio(by[scenario.Seed].SentToChatters, received),
		SeedRepeats:     ratio(by[scenario.Seed].Sent, rec.SeedDistinctBytes),
		TrackerShare:    ratio(by[scenario.Tracker].Sent, received),
		RelayShare:      ratio(relayed, received),
		Overfetch:       ratio(float64(received)*scale, floorBytes),
		ReceivedBytes:   int64(float64(received) * scale),
		ControlBytes:    int64(ratio(control, int64(len(rec.Nodes)))),
		UploadedBytes99: percentile(uploads, 99),
	}
}
