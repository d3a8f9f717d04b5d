package editor

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"github.com/reeflective/readline"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// history has the messages that Up and Ctrl-R find. It keeps their file itself, because the line editor's own reader stops for
// good at a message of over 64 KiB, and its writer follows any link.
type history struct {
	readline.History
	path      string
	isPrivate func() bool
}

// A historyEntry is one line of the file.
type historyEntry struct {
	Time    time.Time `json:"datetime"`
	Message string    `json:"block"`
}

func readHistory(path string, isPrivate func() bool) history {
	saved, _ := os.ReadFile(path) // If the file does not exist yet, the history is empty.
	h := history{readline.NewInMemoryHistory(), path, isPrivate}
	for line := range bytes.Lines(saved) {
		var entry historyEntry
		if json.Unmarshal(line, &entry) == nil && entry.Message != "" {
			_, _ = h.History.Write(entry.Message) // Writing to memory cannot fail.
		}
	}
	return h
}

// Write saves no message while the machine is private, which it may become during a conversation.
func (h history) Write(message string) (int, error) {
	if h.isPrivate() || strings.TrimSpace(message) == "" {
		return h.Len(), nil
	}
	_, _ = h.History.Write(message) // Writing to memory cannot fail.
	file, err := h.openToAppend()
	if err != nil {
		return h.Len(), err
	}
	var line bytes.Buffer
	if endsMidLine(file) {
		line.WriteByte('\n')
	}
	_ = json.NewEncoder(&line).Encode(historyEntry{time.Now(), strings.TrimRightFunc(message, unicode.IsSpace)}) // Any entry can be encoded.
	_, err = line.WriteTo(file)
	return h.Len(), errors.Join(err, file.Close())
}

// endsMidLine reports whether a file's last line was torn, as by a full disk or a power cut.
func endsMidLine(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return false
	}
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err != nil || last[0] != '\n'
}

// openToAppend opens the file. Root follows no link out of its folder, which under sudo may be another user's.
func (h history) openToAppend() (*os.File, error) {
	const flags = os.O_APPEND | os.O_CREATE | os.O_RDWR
	if os.Geteuid() != 0 {
		return os.OpenFile(h.path, flags, 0o600)
	}
	folder, err := os.OpenRoot(filepath.Dir(h.path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	file, err := folder.OpenFile(filepath.Base(h.path), flags, 0o600)
	if err == nil && durable.IsForeignLink(file, filepath.Dir(h.path)) {
		return nil, errors.Join(errors.New("the history is a link to another user's file"), file.Close())
	}
	return file, err
}
