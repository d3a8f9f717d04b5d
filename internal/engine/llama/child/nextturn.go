//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "github.com/kestrel-commons/kestrel/internal/engine"

// prepareTurn evaluates all but the last batch of a prompt that is likely to come. It does nothing unless it can stop within a
// layer's time when it is cancelled.
func (m *model) prepareTurn(req engine.Request, p *parent) error {
	if m.layering == nil || m.layering.unsafe || m.beyondRAM {
		return nil
	}
	pictures := m.newViewer(req, p)
	defer pictures.close()
	_, prompt, err := m.begin(req, pictures, p)
	if err != nil || len(prompt)+pictures.extraCells >= m.contextTokens {
		return err
	}
	s, err := m.takeSlot(p.command.Done())
	if err != nil {
		return err
	}
	defer s.release()
	batches := s.cuts().split(m.words.withBOS(prompt))
	reusable := len(batches) - 1
	if sharedBatches(s.kv.history, batches) >= reusable || batches[reusable-1][0].isTile() {
		return nil
	}
	_, err = s.read(batches, reusable, pictures)
	return err
}
