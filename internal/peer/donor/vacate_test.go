package donor_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A truncatedWeb serves the first slices of a model, and counts those that it has sent.
type truncatedWeb struct{ slices, sent int }

func (w *truncatedWeb) VerifyOnWeb(_ context.Context, _ *manifest.Manifest, _ string, indexes []int, sound func(int, time.Time) bool) error {
	for _, i := range slices.Sorted(slices.Values(indexes)) {
		if i >= w.slices {
			return httprange.ErrRefused
		}
		if w.sent++; !sound(i, time.Now()) {
			break
		}
	}
	return nil
}

func TestAWebServerMustHaveAllOfALeaversImport(t *testing.T) {
	t.Parallel()
	s, m, _, n := twoModels(t)
	s.Seed.Stop()
	must(t, s.Folder.AddURL(m, "http://site.invalid/m.gguf"))
	distrust(t, s, n)
	var imported []manifest.Hash
	for i := range m.Len() {
		imported = append(imported, m.Slice(i).Hash)
	}
	web := new(truncatedWeb)
	d, files := twin(t, n, donor.Config{Web: web, Imports: func() []manifest.Hash { return imported }})
	for _, hash := range imported {
		storetest.Lose(files, hash)
	}
	for _, web.slices = range []int{m.Len() - 1, m.Len(), 0} {
		if err := d.CheckImportsHandedOn(t.Context()); (err == nil) != (web.slices == m.Len()) {
			t.Errorf("with %d of %d slices on the web, the check gives %v", web.slices, m.Len(), err)
		}
	}
	if web.sent > m.Len()+1 {
		t.Errorf("it has downloaded %d slices of %d", web.sent, m.Len())
	}
}

func TestASeedThatOnlyAnInviteNamesIsNoCopyOfALeaversImport(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	s.Seed.Stop()
	invite := s.Invite
	invite.Epoch++
	invite.Seeds = []wire.Peer{{ID: wire.PeerID{1}, Role: wire.Seed}}
	donors[0].Metadata.FollowInvite(invite)
	hash := m.Slice(1).Hash
	d, files := twin(t, donors[0], donor.Config{Imports: func() []manifest.Hash { return []manifest.Hash{hash} }})
	storetest.Lose(files, hash)
	if err := d.CheckImportsHandedOn(t.Context()); !errors.Is(err, donor.ErrLastImport) {
		t.Errorf("with no other machine running, the check gives %v", err)
	}
}

func TestWithheldRoomIsOfferedOnceTheWebServerIsBack(t *testing.T) {
	t.Parallel()
	s, m, _, n := twoModels(t)
	must(t, s.Folder.AddURL(m, "http://site.invalid/m.gguf"))
	distrust(t, s, n)
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return n.Store.Room.ObsoleteBytes() == m.Bytes() })
	s.Seed.Stop()
	d, _ := twin(t, n, donor.Config{Web: &truncatedWeb{slices: m.Len()}})
	donor.WithholdForLong(d)
	donor.TryWebOrigins(d, t.Context(), m.Slice(1).Hash)
	if donor.Space(d).ObsoleteBytes == 0 {
		t.Error("it still withholds the room")
	}
}

func TestASampleFromAWebServerDoesNotStandForAnImport(t *testing.T) {
	t.Parallel()
	s, m, _, n := twoModels(t)
	s.Seed.Stop()
	must(t, s.Folder.AddURL(m, "http://site.invalid/m.gguf"))
	distrust(t, s, n)
	imported := []manifest.Hash{m.Slice(1).Hash, m.Slice(2).Hash, m.Slice(3).Hash}
	web := &truncatedWeb{slices: m.Len()}
	d, files := twin(t, n, donor.Config{Web: web, Imports: func() []manifest.Hash { return imported }})
	for _, hash := range imported {
		storetest.Lose(files, hash)
	}
	donor.HurryWebChecks(d)
	for range imported {
		if err := d.CheckImportsHandedOn(t.Context()); (err == nil) != (web.sent == len(imported)) {
			t.Errorf("with %d of %d slices downloaded, the check gives %v", web.sent, len(imported), err)
		}
	}
	if web.sent != len(imported) {
		t.Errorf("it has downloaded %d slices of %d", web.sent, len(imported))
	}
}
