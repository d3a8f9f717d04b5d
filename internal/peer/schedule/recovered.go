package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Recovered reports chunks of a wanted slice that a web server sent during an earlier attempt, and that need not be asked for again.
func (s *Scheduler) Recovered(ref manifest.Ref, chunks manifest.ChunkSet) {
	if w := s.download.wants.byRef[ref]; w != nil {
		s.download.gain(w, chunks)
		s.download.replanSoon(w)
	}
}
