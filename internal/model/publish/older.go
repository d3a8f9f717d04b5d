package publish

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// This file keeps a change from shutting the members of protocol 14 out without the operator's consent.

// olderReserveBytes is the room that is left under their limit for what is never refused: every ban, and the answer to a theft.
const olderReserveBytes = 192 << 10

// A tooNewError names what protocol 14 could not read in a draft.
type tooNewError struct{ what string }

func (e *tooNewError) Error() string {
	return fmt.Sprintf("members whose kestrel speaks protocol 14 cannot follow a swarm that has %s", e.what)
}

// WithConsent returns a Folder for the same swarm that calls ask before the first change which protocol 14 cannot read. It is
// given the reason, and the change is refused if it returns an error. No lock is held meanwhile.
func WithConsent(f *Folder, ask func(reason error) error) *Folder {
	with := *f
	with.consent = ask
	return &with
}

// update edits the catalogue, and signs and saves the result as the next version. It refuses if the folder is behind the swarm.
// It calls edit again if it has had to ask for consent.
func (f *Folder) update(edit func(*draft) error) error {
	err := updateOnce(f, edit)
	reason, needsConsent := errors.AsType[*tooNewError](err)
	if !needsConsent {
		return err
	}
	if err := f.consent(reason); err != nil {
		return err
	}
	return updateOnce(f, func(d *draft) error {
		d.OldestProtocol = max(d.OldestProtocol, catalog.RoomyProtocol)
		return edit(d)
	})
}

// checkOlderCanRead returns a *tooNewError if the draft is the first to pass a limit of protocol 14. A change that takes something
// away may pass the limit of size.
func (d *draft) checkOlderCanRead() error {
	size := func(c catalog.Catalog) int {
		text, _ := json.Marshal([]any{c.Models, c.Staged, c.Invites, c.Enrolled}) // These have only texts and numbers.
		return len(text)
	}
	isLong := func() bool {
		text, _ := json.Marshal(d.Catalog) // A draft that cannot be encoded fails when it is signed.
		return base64.StdEncoding.EncodedLen(len(text)) > catalog.OlderMaxBytes-olderReserveBytes
	}
	switch {
	case d.OldestProtocol > 0, d.parent.NeedsProtocol() > 0:
		return nil
	case len(d.All()) > catalog.OlderMaxModels:
		return &tooNewError{fmt.Sprintf("over %d models, counting staged versions and projectors", catalog.OlderMaxModels)}
	case d.maxParts > catalog.OlderMaxParts:
		return &tooNewError{fmt.Sprintf("a model in over %d parts", catalog.OlderMaxParts)}
	case len(d.Batches) > len(d.parent.Batches):
		return &tooNewError{fmt.Sprintf("a batch of invites, as a list gets once over %d donors are enrolled", maxSinglyEnrolled)}
	case d.Nonce == d.parent.Nonce && size(d.Catalog) > size(d.parent) && isLong():
		return &tooNewError{"so long a catalogue"}
	}
	return nil
}
