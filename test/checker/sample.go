//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

// sample records the state of the machine every 10 s, so that a slow run can be explained afterwards.
func (p *player) sample(ctx context.Context) {
	before, err := readTicks()
	p.must(err)
	for sleep(ctx, 10*time.Second) {
		now, err := readTicks()
		p.must(err)
		s := &sample{BusyPercent: 100 - 100*(now.idle-before.idle)/max(1, now.all-before.all)}
		before = now
		s.SentBytes, _ = p.api.metric(ctx, "kestrel_sent_bytes_total")
		s.ReceivedBytes, _ = p.api.metric(ctx, receivedMetric)
		s.LeastCopies, _ = p.api.metric(ctx, "kestrel_model_least_copies")
		p.record.add(event{Node: p.Name, Sample: s})
	}
}

// ticks is how the machine's processors have spent their time since it started.
type ticks struct {
	idle, all int64
}

// readTicks counts the time that a virtual machine's host kept from it as busy.
func readTicks() (ticks, error) {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return ticks{}, err
	}
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
	_, err = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen)
	return ticks{idle: idle + ioWait, all: user + nice + system + idle + ioWait + irq + softIRQ + stolen}, err
}
