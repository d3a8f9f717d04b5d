package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A seed can go on reading a file that has been deleted or replaced, for as long as it keeps the file
// open. It does, so that donors can still copy the model. But those bytes vanish when the seed
// stops, so it counts them as damaged, and lets no donor delete a copy on the strength of them.

// replacementWait is how long the call that finds a new file waits for it to be verified.
const replacementWait = time.Second

// Reopen implements Reader.
func (o *Origin) Reopen(h manifest.Hash) error {
	var sound []*openSource
	var failure error
	for _, s := range o.served() {
		if !s.Manifest.Contains(h) {
			continue
		}
		err := o.checkNames(s)
		if err == nil {
			err = s.syncer.sync(s.Paths)
		}
		if err != nil {
			failure = err
		} else {
			sound = append(sound, s)
		}
	}
	// Models may share the slice. Later reads may come from the files that have failed, so another model's must be verified here.
	if failure == nil || slices.ContainsFunc(sound, func(s *openSource) bool { return o.verifyAndSync(s, h) == nil }) {
		return nil
	}
	return sliceError(h, fmt.Errorf("%w: %s", ErrMissing, failure.Error()))
}

// verifyAndSync returns nil if one model's own files have a slice, and would keep it through a power cut.
func (o *Origin) verifyAndSync(s *openSource, h manifest.Hash) error {
	err := o.readSlice(s, int(s.Manifest.Refs(h)[0].Index), verify)
	if err == nil {
		err = s.syncer.sync(s.Paths)
	}
	return err
}

// namelessSlices counts the slices of the models whose open files are not known to have their names still.
func (o *Origin) namelessSlices() (n int) {
	sources := o.served()
	for i, err := range forEach(sources, o.checkNames) {
		if err != nil {
			n += sources[i].Manifest.Len()
		}
	}
	return n
}

// checkNames returns an error unless each of a model's paths names the file that is open. If the files have
// been replaced by good copies, it opens those.
func (o *Origin) checkNames(s *openSource) error {
	switch err := s.unlessHung(func() error { return s.use(s.checkNamed) }); {
	case errors.Is(err, ctxtime.ErrStalled):
		return fmt.Errorf("the seed cannot check the files of model %s: %s: %w", s.Manifest.Name(), s.Paths[0], err)
	case err != nil && !o.takeReplacement(s):
		return fmt.Errorf("a file of model %s has been deleted or replaced: %s: %w", s.Manifest.Name(), s.Paths[0], os.ErrNotExist)
	}
	return nil
}

// checkNamed returns an error unless each of the model's paths names the file that is given for it.
func (s *openSource) checkNamed(files []limitedFile) error {
	for i, f := range files {
		opened, openedErr := f.Stat()
		named, namedErr := os.Stat(s.Paths[i])
		if openedErr != nil || namedErr != nil || !os.SameFile(opened, named) {
			return os.ErrNotExist
		}
	}
	return nil
}

// takeReplacement reports whether s now uses the files that are at its paths. It takes new files only
// once all of them have been verified, which for a large model goes on in the background.
func (o *Origin) takeReplacement(s *openSource) bool {
	if !s.replacing.TryLock() {
		return false
	}
	taken := make(chan bool, 1)
	go func() {
		ok := o.verifyAndReplace(s)
		s.replacing.Unlock()
		taken <- ok
	}()
	select {
	case ok := <-taken:
		return ok
	case <-time.After(replacementWait):
		return false
	}
}

func (o *Origin) verifyAndReplace(s *openSource) bool {
	fresh, err := s.openPaths()
	if err != nil {
		return false
	}
	// Begin with the slice that spoilt the last attempt, so that a bad file is not read in full each time.
	for range s.Manifest.Len() {
		if o.readIn(fresh.parts, s, s.nextToVerify, verify) != nil || !s.isOpen() {
			fresh.close()
			return false
		}
		s.nextToVerify = (s.nextToVerify + 1) % s.Manifest.Len()
	}
	s.take(fresh)
	return true
}
