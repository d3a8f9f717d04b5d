package publish

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestDonorNamesAreReadAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{"al\nbo", "al\rbo\r", "\ufeffal\r\nbo\r\n", "# donors\n al\u00a0\n\nbo # at work\n", "\xff\xfea\x00l\x00\r\x00\n\x00b\x00o\x00"} {
		if names, err := ReadDonorNames(strings.NewReader(text)); !slices.Equal(names, []string{"al", "bo"}) {
			t.Errorf("%q gave %q and %v", text, names, err)
		}
	}
	for text, want := range map[string]string{"al\nBo": "line 2", "al\nbo\nal": "lines 1 and 3", "public": "many machines", "\n": "each line"} {
		if _, err := ReadDonorNames(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAFullCatalogueHasRoomForEveryBanAndForATheft(t *testing.T) {
	f := newFolder(t)
	addModels := func(count int) error {
		return f.update(func(d *draft) error {
			for range count {
				name := fmt.Sprint("m", len(d.Models))
				d.Models = append(d.Models, catalog.Model{Name: name, Manifest: manifest.Sum([]byte(name)), About: catalog.About{Description: strings.Repeat("x", 230)}})
			}
			return nil
		})
	}
	for count := catalog.MaxModels / 2; count > 0; count /= 2 {
		_ = addModels(count)
	}
	if err := addModels(1); err == nil || !strings.Contains(err.Error(), "no room") {
		t.Fatalf("one more model: %v", err)
	}
	check(t, f.update(func(d *draft) error {
		for i := range catalog.MaxInvites - 1 {
			d.Invites = append(d.Invites, catalog.Key{1, byte(i), byte(i >> 8)})
		}
		d.Enrolled = d.Invites
		for i := range catalog.MaxBans {
			d.BannedPeers = append(d.BannedPeers, wire.PeerID{2, byte(i), byte(i >> 8)})
			d.BannedNetworks = append(d.BannedNetworks, netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, byte(i), byte(i >> 8)}), 48))
		}
		return nil
	}))
	full := must(f.Catalog())
	check(t, f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{2}, wire.PeerID{3}}))
	if !slices.Equal(must(f.Catalog()).Models, full.Models) {
		t.Error("the answer to a theft has changed the models")
	}
	notice := must(f.Catalog()).ShortTheftNotice()
	if charter := must(catalog.VerifyCharter(notice, full.Root)); len(notice) > wire.MaxTheftNoticeBytes || !charter.Disowns(manifest.Hash{1}, full.Key, full.Version) {
		t.Errorf("the notice has %d bytes, and declares %d thefts", len(notice), len(charter.Thefts))
	}
}

// enrolBatch enrols so many donors that they make a batch. Their names are d0, d1 and so on.
func enrolBatch(f *Folder) []catalog.Invite {
	var names []string
	for i := range maxSinglyEnrolled + 1 {
		names = append(names, fmt.Sprint("d", i))
	}
	return must(f.EnrolAll(names))
}

// wantStanding checks that a catalogue admits and counts an invite, as it was printed and parsed again, or does not.
func wantStanding(t *testing.T, f *Folder, invite catalog.Invite, admitted, enrolled bool) {
	t.Helper()
	c := must(f.Catalog())
	ticket := must(catalog.ParseInvite(invite.Link("swarm.example:4100"))).Ticket.Key()
	counts, listed := c.Enrolment()[ticket]
	if !listed {
		counts = c.Enrolment()[wire.BatchOf(ticket)]
	}
	if c.Honours(ticket) != admitted || c.IsEnrolled(ticket) != enrolled || counts != enrolled {
		t.Errorf("admitted: %t, enrolled: %t, and %t for a tracker; want %t and %t", c.Honours(ticket), c.IsEnrolled(ticket), counts, admitted, enrolled)
	}
}

func TestEachInviteOfABatchIsRemovedAndRevokedByItself(t *testing.T) {
	f := newPublicFolder(t)
	invites := enrolBatch(f)
	late := must(f.Enrol("late"))
	if c := must(f.Catalog()); len(c.Invites) != 3 || len(c.Enrolled) != 2 || c.EnrolledInvites() != len(invites)+1 {
		t.Fatalf("%d entries for invites, %d enrolled ones, and they count as %d", len(c.Invites), len(c.Enrolled), c.EnrolledInvites())
	}
	wholeKey := string(must(invites[4].Ticket.Key().MarshalText()))
	check(t, f.Unenrol("d1"), f.Revoke("d2"), f.Unenrol("d3"), f.Revoke(wholeKey))
	must(f.Enrol("d3"))
	if again := must(f.NamedInvite("d0")); again.String() != invites[0].String() {
		t.Error("an invite was printed differently the second time")
	}
	if _, err := f.Enrol("d2"); !errors.Is(err, ErrRevoked) {
		t.Errorf("enrolling a revoked invite: %v", err)
	}
	for i, want := range [][2]bool{{true, true}, {true, false}, {false, false}, {true, true}, {false, false}} {
		wantStanding(t, f, invites[i], want[0], want[1])
	}
	wantStanding(t, f, late, true, true)
	wantStanding(t, f, catalog.Invite{Ticket: catalog.NewSigner().Endorse()}, false, false)
	if got := must(f.Catalog()).EnrolledInvites(); got != len(invites)+1-3 {
		t.Errorf("%d are enrolled", got)
	}
}

func TestEnrollingOneInviteAgainLeavesItsBatchRemoved(t *testing.T) {
	f := newPublicFolder(t)
	invites := enrolBatch(f)
	check(t, f.Unenrol(must(f.Catalog()).Enrolled[0].String()))
	must(f.Enrol("d0"))
	wantStanding(t, f, must(f.Enrol("late")), true, true)
	wantStanding(t, f, invites[0], true, true)
	wantStanding(t, f, invites[1], true, false)
}

func TestAJoinKeepsWhatEachSideHasDoneToABatch(t *testing.T) {
	swarm := newPublicFolder(t)
	invites := enrolBatch(swarm)
	restored := backUp(t, swarm)
	check(t, swarm.Revoke("d0"), restored.Unenrol("d1"))
	theirs := must(swarm.Enrol("theirs"))
	ours := must(restored.Enrol("ours"))
	done := must(hearing(restored, swarm).CatchUp(Both, false))
	if !slices.Contains(done.Folder, fmt.Sprint("+ revocation of invite ", invites[0].Ticket.Key())) ||
		!slices.Contains(done.Swarm, fmt.Sprint("+ unenrolment of invite ", invites[1].Ticket.Key())) {
		t.Errorf("catching up shows %q and %q", done.Folder, done.Swarm)
	}
	wantStanding(t, restored, invites[0], false, false)
	wantStanding(t, restored, invites[1], true, false)
	wantStanding(t, restored, theirs, true, true)
	wantStanding(t, restored, ours, true, true)
	if got := must(restored.Catalog()).EnrolledInvites(); got != len(invites) {
		t.Errorf("%d are enrolled, want %d", got, len(invites))
	}
}

func TestTheRemedyForAStolenFolderEndsItsBatch(t *testing.T) {
	f := newPublicFolder(t)
	invites := enrolBatch(f)
	minted := must(backUp(t, f).Enrol("thief"))
	check(t, f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{2}, wire.PeerID{3}}))
	wantStanding(t, f, enrolBatch(f)[0], true, true)
	wantStanding(t, f, invites[0], false, false)
	wantStanding(t, f, minted, false, false)
	if revoked := must(f.Catalog()).Revoked; len(revoked) != 1 {
		t.Errorf("%d keys are listed as revoked", len(revoked))
	}
}

func TestOnlyALaterInviteOfABatchLetsARevokedDonorIn(t *testing.T) {
	f := newPublicFolder(t)
	donor := wire.PeerID{9}
	earlier := enrolBatch(f)
	check(t, f.Vouch(donor), f.Revoke(vouchName(donor)), f.Unenrol("d1"))
	must(f.Enrol("d1"))
	if later := must(f.Enrol("later")); admits(f, donor, earlier[0]) || admits(f, donor, earlier[1]) || !admits(f, donor, later) {
		t.Error("an earlier invite lets the donor in, or the later one does not")
	}
}

func second[T any](_ T, err error) error { return err }

func TestRevokingABatchFreesTheRoomOfItsRevocations(t *testing.T) {
	f := newPublicFolder(t)
	invites := enrolBatch(f)
	batch := catalog.Key(wire.BatchOf(invites[0].Ticket.Key()))
	check(t, f.Revoke("d0"), f.Unenrol("d1"), f.Unenrol("d2"), second(f.Enrol("d2")), f.update(func(d *draft) error {
		for i := 0; len(d.Invites)+len(d.Revoked) < catalog.MaxInvites; i++ {
			d.Revoked = append(d.Revoked, wire.EndorsedName(catalog.Key{1, byte(i), byte(i >> 8)}, batch[:]))
		}
		return nil
	}))
	if err := f.Revoke("d3"); err == nil || !strings.Contains(err.Error(), "at most 3200") || !strings.Contains(err.Error(), "whole batch") {
		t.Fatalf("one revocation too many: %v", err)
	}
	check(t, f.Revoke(batch.String()))
	if c := must(f.Catalog()); len(c.Revoked) != 2 {
		t.Errorf("%d revocations are left", len(c.Revoked))
	}
	for _, invite := range invites[:4] {
		wantStanding(t, f, invite, false, false)
	}
	wantStanding(t, f, must(f.Enrol("again")), true, true)
}

func TestEnrollingAListAgainMakesNoBatch(t *testing.T) {
	f := newPublicFolder(t)
	var names []string
	for i := range maxSinglyEnrolled/2 + 2 {
		names = append(names, fmt.Sprint("d", i))
	}
	must(f.EnrolAll(names))
	must(f.EnrolAll(append(names, "one", "two")))
	if batches := must(f.Catalog()).Batches; len(batches) > 0 {
		t.Errorf("there are batches: %v", batches)
	}
}

func TestOneEnrolmentInARestoredFolderTrustsNoOtherInvite(t *testing.T) {
	swarm := newPublicFolder(t)
	invites := enrolBatch(swarm)
	f := backUp(t, swarm)
	check(t, swarm.Unenrol(must(swarm.Catalog()).Enrolled[0].String()))
	bob := must(f.Enrol("bob"))
	must(f.Enrol("d1"))
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	wantStanding(t, f, bob, true, true)
	wantStanding(t, f, invites[0], true, false)
}

// crowd fills the list of invites with revocations, until single invites join a batch.
func crowd(t *testing.T, f *Folder, entries int) {
	check(t, f.update(func(d *draft) error {
		d.Revoked = nil
		for i := range entries {
			d.Revoked = append(d.Revoked, catalog.Key{1, byte(i), byte(i >> 8)})
		}
		return nil
	}))
}

func TestTheAnswerToATheftEndsTheThiefsEnrolments(t *testing.T) {
	for name, entries := range map[string][2]int{"no key is kept": {0, 0}, "there is room": {crowdedEntries, 0}, "there is none": {crowdedEntries, crowdedEntries}} {
		f := newPublicFolder(t)
		crowd(t, f, entries[0])
		own := enrolBatch(f)[0]
		his := must(backUp(t, f).EnrolAll([]string{"one", "two"}))[0]
		if batch, err := loadKey(f.tickets.batchPath()); err == nil {
			his.Ticket = batch.Endorse()
		}
		crowd(t, f, entries[1])
		var warning error
		check(t, f.WithWarnings(func(err error) { warning = err }).RotateStolenKey())
		hasRoom := entries[1] == 0
		wantStanding(t, f, own, true, hasRoom)
		wantStanding(t, f, his, !hasRoom, false)
		if (warning == nil) != hasRoom || !must(f.Catalog()).Enrols() {
			t.Errorf("if %s, the warning is %v, or every donor counts", name, warning)
		}
	}
}

func TestACrowdedCatalogueStopsGrowingWithSingleEnrolments(t *testing.T) {
	f := newPublicFolder(t)
	crowd(t, f, crowdedEntries)
	must(f.Enrol("one"))
	entries := len(must(f.Catalog()).Invites)
	wantStanding(t, f, must(f.Enrol("two")), true, true)
	if len(must(f.Catalog()).Invites) != entries {
		t.Error("the second invite has an entry of its own")
	}
}
