package store

import (
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// hungAfter is how long a seed waits for a model's drive before it goes on without that model.
const hungAfter = 3 * time.Second

// An openSource is a model whose files an Origin has open, or is trying to open.
type openSource struct {
	Source
	limiter ioLimiter
	syncer  fileSyncer
	// mark is the seed's mark on the files (mark.go).
	mark  int64
	drive ctxtime.Guard

	// replacing is held while new files at the model's paths are verified. It guards nextToVerify, the
	// slice that is to be verified next.
	replacing    sync.Mutex
	nextToVerify int

	mu sync.Mutex
	// files is nil until the files have been opened, and again once closed is true.
	files  *openFiles
	closed bool
}

// openFiles are a model's files, which are closed only once nobody is using them.
type openFiles struct {
	parts []limitedFile
	users sync.WaitGroup
}

func (f *openFiles) close() {
	f.users.Wait()
	for _, part := range f.parts {
		part.Close()
	}
}

// isOpenAs reports whether s stands for this source's files.
func (source Source) isOpenAs(s *openSource) bool {
	return s.Manifest.Hash() == source.Manifest.Hash() && slices.Equal(s.Paths, source.Paths)
}

// unlessHung calls do, and returns ctxtime.ErrStalled if that takes too long, or if an earlier call still has not returned.
func (s *openSource) unlessHung(do func() error) error {
	_, err := ctxtime.Within(&s.drive, hungAfter, func() (any, error) { return nil, do() })
	return err
}

// openPaths opens the files that are now at the model's paths.
func (s *openSource) openPaths() (*openFiles, error) {
	fresh := new(openFiles)
	for _, path := range s.Paths {
		f, err := os.Open(path)
		if err != nil {
			fresh.close()
			return nil, err
		}
		setMark(f, s.mark)
		fresh.parts = append(fresh.parts, limitedFile{f, s.limiter})
	}
	return fresh, nil
}

// open opens the model's files, in place of any that were open before. If any file cannot be opened,
// it changes nothing.
func (s *openSource) open() error {
	fresh, err := s.openPaths()
	if err == nil {
		s.take(fresh)
	}
	return err
}

// take puts files in the place of those that were open.
func (s *openSource) take(files *openFiles) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.files, files = files, s.files
	}
	if files != nil {
		go files.close()
	}
}

// close closes the files for good. It waits a moment for that, unless their drive is known to hang.
func (s *openSource) close() {
	s.mu.Lock()
	files := s.files
	s.files = nil
	s.closed = true
	s.mu.Unlock()
	if files == nil {
		return
	}
	var closing sync.WaitGroup
	closing.Go(files.close)
	// The error is ignored, since files that are still being read are closed when that ends.
	_ = s.unlessHung(func() error {
		closing.Wait()
		return nil
	})
}

func (s *openSource) isOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files != nil
}

// use calls do with the open files, which stay open meanwhile.
func (s *openSource) use(do func([]limitedFile) error) error {
	if s.ChunkHashes == nil { // The version is a replaced one.
		return s.useAfresh(do)
	}
	s.mu.Lock()
	files := s.files
	if files == nil {
		s.mu.Unlock()
		return fs.ErrClosed
	}
	files.users.Add(1)
	s.mu.Unlock()
	defer files.users.Done()
	return do(files.parts)
}

// useAfresh calls do with the files that are now at the model's paths, and closes them again.
func (s *openSource) useAfresh(do func([]limitedFile) error) error {
	files, err := s.openPaths()
	if err != nil {
		return err
	}
	defer files.close()
	return do(files.parts)
}

// forEach calls do for all the models at once, so that several on a hung drive cost one wait. It returns the
// results in the models' order.
func forEach(sources []*openSource, do func(*openSource) error) []error {
	errs := make([]error, len(sources))
	var calls sync.WaitGroup
	for i, s := range sources {
		calls.Go(func() { errs[i] = do(s) })
	}
	calls.Wait()
	return errs
}
