package editor

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/reeflective/readline"
)

// history has the messages that Up and Ctrl-R find. It reads their file itself, because the line editor's own reader stops for
// good at a message of over 64 KiB.
type history struct {
	readline.History
	// file is used only to append to the file.
	file      readline.History
	isPrivate func() bool
}

func readHistory(path string, isPrivate func() bool) history {
	// The errors are ignored. If the file does not exist yet, the history is empty.
	file, _ := readline.NewHistoryFromFile(path)
	saved, _ := os.ReadFile(path)
	h := history{readline.NewInMemoryHistory(), file, isPrivate}
	for line := range bytes.Lines(saved) {
		var entry struct {
			Message string `json:"block"`
		}
		if json.Unmarshal(line, &entry) == nil && entry.Message != "" {
			_, _ = h.History.Write(entry.Message) // Writing to memory cannot fail.
		}
	}
	return h
}

// Write saves no message while the machine is private, which it may become during a conversation.
func (h history) Write(message string) (int, error) {
	if h.isPrivate() {
		return h.Len(), nil
	}
	_, _ = h.History.Write(message) // Writing to memory cannot fail.
	_, err := h.file.Write(message)
	return h.Len(), err
}
