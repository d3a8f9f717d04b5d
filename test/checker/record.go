//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// An event is one line of a record. Just one of its pointers is set.
type event struct {
	Node  string    `json:"node"`
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`

	Turn     *turn     `json:"turn,omitempty"`
	Fault    *fault    `json:"fault,omitempty"`
	Exit     *exit     `json:"exit,omitempty"`
	Claim    *claim    `json:"claim,omitempty"`
	Deletion *deletion `json:"deletion,omitempty"`
	Forgery  *forgery  `json:"forgery,omitempty"`
	Wait     *wait     `json:"wait,omitempty"`
	Disk     *disk     `json:"disk,omitempty"`
	Listing  *listing  `json:"listing,omitempty"`
	Rate     *rate     `json:"rate,omitempty"`
	Start    *start    `json:"start,omitempty"`
	Sample   *sample   `json:"sample,omitempty"`
	End      *end      `json:"end,omitempty"`
}

func (e event) took() time.Duration { return e.Ended.Sub(e.Began) }

// A turn is a request, and all that came back.
type turn struct {
	Model  string `json:"model"`
	Prompt string `json:"prompt"`
	Tokens int    `json:"tokens"`
	Stream bool   `json:"stream,omitempty"`
	// Seed is the random seed for sampling at Temperature. Zero asks for greedy decoding.
	Seed        int     `json:"seed,omitempty"`
	Temperature float64 `json:"temperature,omitempty"`
	Shape       shape   `json:"shape,omitempty"`

	// StoppedAfter is when the user hangs up. It is zero for a user who waits for the whole reply.
	StoppedAfter time.Duration `json:"stopped_after_ns,omitempty"`

	// Reply is the text that came back, with the name and arguments of each call, which is incomplete if the turn failed.
	Reply string `json:"reply"`
	Error string `json:"error,omitempty"`
	// Reference is the reply that the model's complete file gives to the same request.
	Reference    string `json:"reference,omitempty"`
	FetchedBytes int64  `json:"fetched_bytes"`

	// LeastS is how long its own link and its computing must take, if that is known. The rest is its excess.
	LeastS float64 `json:"least_s,omitempty"`
	// Group is the chatter's group in the scenario, if there is one.
	Group string `json:"group,omitempty"`

	// Versions takes the place of Reference for a model that keeps changing. It has the reply of each version so far.
	Versions []string `json:"versions,omitempty"`
	// Named is the version that the answer said it was from.
	Named namedVersion `json:"named,omitzero"`
	// Catalog is the version of the chatter's catalogue just before the turn, and Trackers how many it was connected to.
	Catalog  int64 `json:"catalog,omitempty"`
	Trackers int64 `json:"trackers,omitempty"`

	// Alone says that the chatter could reach nobody, and Repeat that it had just answered the same request.
	Alone    bool          `json:"alone,omitempty"`
	Repeat   bool          `json:"repeat,omitempty"`
	Patience time.Duration `json:"patience_ns,omitempty"`
}

// A namedVersion is the field "kestrel" of an answer.
type namedVersion struct {
	Version   string `json:"version"`
	Retired   string `json:"retired,omitempty"`
	Confirmed bool   `json:"confirmed,omitempty"`
}

// A listing is a change of what the name of the side model stands for.
type listing struct {
	// Catalog is the version of the catalogue that made the change.
	Catalog int64 `json:"catalog"`
	// Version is NAME@VERSION, or is empty if the model was withdrawn. Its reply is at Index in a turn's Versions.
	Version string `json:"version,omitempty"`
	Index   int    `json:"index"`
	// Forged means that a thief signed the change. The next listing takes it back.
	Forged bool `json:"forged,omitempty"`
}

// A fault is something done to a node, and undone when the event ends.
type fault struct {
	Kind string `json:"kind"`
	Role string `json:"role"`

	// Hits is how often an attack reached a node.
	Hits int64 `json:"hits,omitempty"`
}

// An exit is a process that ended by itself.
type exit struct {
	Status string `json:"status"`
	// Said is the reason that the process gave in its log.
	Said string `json:"said,omitempty"`
}

// A claim compares a tracker's count of copies with what the disks really hold. Element n of each list is the number of
// slices with n copies.
type claim struct {
	Counted []int `json:"counted"`
	// AtMost is the highest count that the disks allow: it includes every copy that the tracker could still believe in.
	AtMost []int `json:"at_most,omitempty"`
	// Overcounted lists the slices of which the tracker counts more copies than it could still believe in.
	Overcounted []string `json:"overcounted,omitempty"`
	// AtLeast is how many copies of each slice the tracker must know of, if it says that it has caught up.
	AtLeast int `json:"at_least,omitempty"`
}

// A deletion is a slice that a donor gave up.
type deletion struct {
	Slice string `json:"slice"`
	// Others is how many other donors had the slice.
	Others int `json:"others"`
	// OnOrigin means that the seed or the web server had the slice, and can have proved that.
	OnOrigin bool `json:"on_origin,omitempty"`
	// NeedsOrigin means that no donor was trusted, and that the deletion was not forced, so that only such a proof justifies it.
	NeedsOrigin bool `json:"needs_origin,omitempty"`

	// Damaged means that the file had failed its check. It may go only once some other holder has the slice.
	Damaged bool `json:"damaged,omitempty"`
	// Shrinking means that the donor's owner had lowered its disk limit.
	Shrinking bool `json:"shrinking,omitempty"`
	// Passing means that the slice is of a version that is retired, sooner or later. Only its last copy must stay, on a donor or an origin.
	Passing bool `json:"passing,omitempty"`
}

// A forgery is a slice's file with the wrong bytes, which the checker did not put there.
type forgery struct {
	Slice string `json:"slice"`
}

// A wait is for something that must come true within a bound.
type wait struct {
	Promise promise       `json:"promise"`
	Until   string        `json:"until"`
	Bound   time.Duration `json:"bound_ns"`
	Met     bool          `json:"met"`
}

// A disk is the finished slices in a folder, by name: with their digests, or with none if they were only listed.
type disk struct {
	Slices map[string]string `json:"slices"`
	Listed bool              `json:"listed,omitempty"`
	// Genuine means that the slices were imported from the model's own file, so that other disks can be compared with them.
	Genuine bool `json:"genuine,omitempty"`
}

// A rate is how much passed through a machine's network device while a cap was in force.
type rate struct {
	// Of says what was measured.
	Of           string  `json:"of"`
	Bytes        int64   `json:"bytes"`
	CapBytesPerS float64 `json:"cap_bytes_per_s"`
	// Idle means that the node had no wish to reach the cap.
	Idle bool `json:"idle,omitempty"`
}

// A start opens the record of one of several separate machines. Its event begins at time 0 of the run.
type start struct {
	Role string `json:"role"`
	// Machines is how many machines the run has, and Length is how long it lasts.
	Machines int           `json:"machines"`
	Length   time.Duration `json:"length_ns"`
	// Turns is how many turns this machine must have answered by then.
	Turns int `json:"turns"`
}

// A sample is the state of a separate machine. A figure that the node did not give is zero.
type sample struct {
	// BusyPercent is how much of the machine's processors was used since the last sample.
	BusyPercent   int64 `json:"busy_percent"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// LeastCopies is a tracker's count of the copies of the rarest slice.
	LeastCopies int64 `json:"least_copies,omitempty"`
}

// An end closes the record of a separate machine that has played all of its part.
type end struct{}

// A recorder writes each event at once, so that a record outlives its writer. It is safe for concurrent use.
type recorder struct {
	mu  sync.Mutex
	out io.Writer
	err error
	// epoch is the moment from which the record's times are counted, so that setting the clock does not move them.
	epoch time.Time
}

func newRecorder(out io.Writer) *recorder { return &recorder{out: out, epoch: time.Now()} }

// add writes an event to the record. An event with no end time is taken to end now.
func (r *recorder) add(e event) {
	if e.Ended.IsZero() {
		e.Ended = time.Now()
	}
	if e.Began.IsZero() {
		e.Began = e.Ended
	}
	e.Began = r.epoch.Add(e.Began.Sub(r.epoch))
	e.Ended = r.epoch.Add(e.Ended.Sub(r.epoch))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.out).Encode(e)
	}
}

func readRecord(path string) ([]event, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var events []event
	for d := json.NewDecoder(f); ; {
		var e event
		if err := d.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		events = append(events, e)
	}
}
