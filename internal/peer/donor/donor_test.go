package donor_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOrderThatCrossesAReportMovesNoBytes(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	d := donors[0]
	d.Stop()
	d.Start() // Restarting the donor resets its counts.

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // The timeout ends any fetch that the donor wrongly begins.
	defer cancel()
	var running sync.WaitGroup
	donor.Obey(d.Donor, ctx, &wire.Orders{Fetch: []wire.Assignment{{Ref: m.Ref(3), Class: wire.ClassRepair}}}, &running)
	running.Wait()
	stats := d.Donor.Stats()
	receivedBytes := d.Exchange.Stats().ReceivedBytes
	if receivedBytes > 0 || stats.Stored+stats.Failed > 0 || stats.Orders > 0 || !d.Store.Durable(m.Slice(3).Hash) {
		t.Errorf("it received %d bytes for a slice that it had, and its counts are %+v", receivedBytes, stats)
	}
}
