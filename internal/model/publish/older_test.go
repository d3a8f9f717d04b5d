package publish

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestWhatOlderMembersCannotReadNeedsConsentOnce(t *testing.T) {
	listing := func(count int, about catalog.About) func(*Folder) error {
		return func(f *Folder) error {
			return f.update(func(d *draft) error {
				for i := range count {
					d.Models = append(d.Models, catalog.Model{Name: fmt.Sprint("m", i), Manifest: manifest.Hash{1, byte(i), byte(i >> 8)}, About: about})
				}
				return nil
			})
		}
	}
	names := make([]string, maxSinglyEnrolled+1)
	for i := range names {
		names[i] = fmt.Sprint("d", i)
	}
	for what, change := range map[string]func(*Folder) error{
		"models":  listing(catalog.OlderMaxModels+1, catalog.About{}),
		"bytes":   listing(150, catalog.About{Description: strings.Repeat("<", catalog.MaxAboutBytes)}),
		"a batch": func(f *Folder) error { return second(f.EnrolAll(names)) },
		"parts": func(f *Folder) error {
			return f.update(func(d *draft) error { d.maxParts = catalog.OlderMaxParts + 1; return nil })
		},
	} {
		f := newPublicFolder(t)
		refusing := WithConsent(f, func(reason error) error { return errors.Join(reason, f.locked(func() error { return nil })) })
		if change(refusing) == nil || must(f.Catalog()).Version != 1 {
			t.Errorf("%s: it was signed without consent", what)
		}
		check(t, change(f), refusing.TrustEveryone(false), second(refusing.NamedInvite("late")))
		if must(f.Catalog()).NeedsProtocol() != catalog.RoomyProtocol {
			t.Errorf("%s: older members are not told to upgrade", what)
		}
	}
}

func TestDismissingAThiefsChangesLetsOlderMembersInAgain(t *testing.T) {
	f := newPublicFolder(t)
	thief := backUp(t, f)
	enrolBatch(thief)
	must(hearing(f, thief).CatchUp(Mine, false))
	if must(f.Catalog()).NeedsProtocol() != 0 {
		t.Error("they are still refused")
	}
}
