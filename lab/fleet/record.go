//go:build linux

package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/report"
)

// A record is all that one machine observed.
type record struct {
	Settings      settings
	Nth, Machines int
	Cores         int
	// Zero is when the run's clock started, on this machine's clock. The other Instants are on that clock too.
	Zero         member.Instant
	SetupS, RunS float64
	Nodes        []*nodeRecord
	Samples      []sample
	Crashes      []string
	// Complaints counts the warnings and errors in the nodes' logs by their messages, and keeps one line of each.
	Complaints map[string]*complaint
}

func (r *record) seconds(at member.Instant) float64 { return time.Duration(at - r.Zero).Seconds() }

type nodeRecord struct {
	Number         int
	Started, Ready member.Instant
	Turns          []turnRecord
	report.Cost
	// Total adds up the counts of all the node's processes.
	Total member.Gauges
	// Received holds a donor's Total.ReceivedBytes at each sample.
	Received []int64
}

type turnRecord struct {
	Began member.Instant
	End   *member.Note
}

type complaint struct {
	Count   int
	Example string
}

// A sample is the state of a machine at one time. Its counts run from the start of the machine's part.
type sample struct {
	AtS float64
	// BusyS and DiskWaitS are the time that the machine's cores have worked, and have been idle for its disk.
	BusyS, DiskWaitS    float64
	UsedBytes           int64
	Packets, Late, Lost int64
	Groups              map[string]*groupSample
}

// A groupSample adds up the nodes of one group, or is that of one seed or tracker.
type groupSample struct {
	// Up counts the running nodes, Chatting those in a turn, and Connected those that have a session with every tracker.
	Up, Chatting, Connected int
	member.Gauges
	CPU       time.Duration
	HeldBytes int64
}

func (r *record) write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

func readRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := new(record)
	unzipped, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(unzipped).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no record of a machine: %w", path, err)
	}
	return r, nil
}
