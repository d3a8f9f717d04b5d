package store

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A seed can go on reading a file that has been deleted or replaced, for as long as it keeps the file
// open. It does, so that donors can still copy the model. But those bytes vanish when the seed
// stops, so it counts them as damaged, and lets no donor delete a copy on the strength of them.

// replacementWait is how long the call that finds a new file waits for it to be verified.
const replacementWait = time.Second

// Reopen implements Reader.
func (o *Origin) Reopen(h manifest.Hash) error {
	for _, s := range o.followNames() {
		if s.Manifest.Contains(h) {
			return sliceError(h, fmt.Errorf("%w: a file of model %s has been deleted or replaced", ErrMissing, s.Manifest.Name()))
		}
	}
	return nil
}

// namelessSlices counts the slices of the models whose open files have been deleted or replaced.
func (o *Origin) namelessSlices() (n int) {
	for _, s := range o.followNames() {
		n += s.Manifest.Len()
	}
	return n
}

// followNames opens the new files of any model whose files have been replaced by good copies. It
// returns the models whose open files still have no name.
func (o *Origin) followNames() (nameless []*openSource) {
	o.filesMu.RLock()
	stale := slices.DeleteFunc(slices.Clone(o.sources), (*openSource).named)
	o.filesMu.RUnlock()
	return slices.DeleteFunc(stale, o.takeReplacement)
}

// named reports whether each of the model's paths still names the file that is open.
func (s *openSource) named() bool {
	for i, f := range s.files {
		opened, openedErr := f.Stat()
		named, namedErr := os.Stat(s.Paths[i])
		if openedErr != nil || namedErr != nil || !os.SameFile(opened, named) {
			return false
		}
	}
	return true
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
	fresh := &openSource{Source: s.Source}
	if fresh.open(o.limiter) != nil {
		return false
	}
	defer fresh.close()
	served := func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return slices.Contains(o.sources, s)
	}
	// Begin with the slice that spoilt the last attempt, so that a bad file is not read in full each time.
	for range s.Manifest.Len() {
		hashes, err := o.chunkHashes(s, s.nextToVerify)
		if err != nil || verify(fresh.reader(s.nextToVerify), hashes) != nil || !served() {
			return false
		}
		s.nextToVerify = (s.nextToVerify + 1) % s.Manifest.Len()
	}
	o.filesMu.Lock()
	defer o.filesMu.Unlock()
	if served() {
		s.files, fresh.files = fresh.files, s.files
	}
	return true
}

// reader returns the bytes of the model's slice with the given index.
func (s *openSource) reader(slice int) io.ReaderAt {
	return extentReader[limitedFile]{s.files, s.Manifest.Extents(slice)}
}

// isOpenAs reports whether s has this source's files open.
func (source Source) isOpenAs(s *openSource) bool {
	return s.Manifest.Hash() == source.Manifest.Hash() && slices.Equal(s.Paths, source.Paths)
}
