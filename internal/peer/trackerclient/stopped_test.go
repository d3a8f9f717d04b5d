package trackerclient_test

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor's store may close while its host still answers. Failing that audit would cost it its voucher.
func TestADonorThatIsStoppingFailsNoAudit(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)

	closed, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	client := trackerclient.New(trackerclient.Config{Host: d.Host, Metadata: d.Metadata, Holdings: closed})
	client.SetStanding(wire.Keeping)
	if err := errors.Join(client.Run(stopped), closed.Close()); err != nil {
		t.Fatal(err)
	}

	sample := audit.Sample{Ref: manifest.Ref{Model: m.ID()}, Slice: m.Slice(0)}
	err = audit.Examine(t.Context(), s.Trackers[0].Host, audit.Claim{Peer: d.Host.Self(), Samples: []audit.Sample{sample}})
	if _, excused := errors.AsType[*audit.ExcusedError](err); !excused {
		t.Errorf("the audit ended with %v", err)
	}
}
