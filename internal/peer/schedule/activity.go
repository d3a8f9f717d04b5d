package schedule

// ChatLateS reports whether a chat is waiting for slices, and if so how much longer its turn has waited than the downlink needed.
func (s *Scheduler) ChatLateS() (lateS float64, waits bool) {
	if !s.download.chatWaits() {
		return 0, false
	}
	return s.download.turn.lateS(), true
}
