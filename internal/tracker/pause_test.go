package tracker_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerAsksForPausesOnlyBesideABusySeed(t *testing.T) {
	meta, m := published(t)
	for _, query := range []wire.Message{
		&wire.Lookup{Refs: []manifest.Ref{m.Ref(0)}}, &wire.FindNeighbours{Model: m.ID(), Count: 1}, &wire.GetDemand{Model: m.ID()},
	} {
		for _, sharesLink := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				tr := tracker.New(tracker.Config{
					Key: trackerKey, Metadata: meta, NewSwarm: true, SharesLink: func(wire.PeerID) bool { return sharesLink },
				})
				join(t, tr, 1, hello(1, wire.Seed), &wire.Report{Vitals: wire.Vitals{UpBytesPerS: 10_000, Load: 1}})
				tr.Step()

				r, w := io.Pipe()
				defer w.Close()
				s := &stream{n: 2, Reader: r, sent: new(bytes.Buffer)}
				go tr.Serve(t.Context(), s)
				wire.Write(w, hello(s.n, wire.Chatter))
				for range 100 {
					wire.Write(w, query)
				}
				synctest.Wait()

				pauseMs := 0
				for answers := wire.NewReader(s.sent); ; {
					answer, err := answers.Read()
					if err != nil {
						break
					}
					switch answer := answer.(type) {
					case *wire.Sources:
						pauseMs = answer.PauseMs
					case *wire.Demands:
						pauseMs = answer.PauseMs
					}
				}
				if pauses := pauseMs > 0; pauses != sharesLink {
					t.Errorf("the seed shares the link: %v. The last answer to a %T asks for %d ms", sharesLink, query, pauseMs)
				}
			})
		}
	}
}
