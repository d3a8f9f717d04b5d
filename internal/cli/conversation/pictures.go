package conversation

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/bitmap"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// maxPictureBytes leaves room for the rest of a request to a running kestrel, which may have 16 MiB.
const maxPictureBytes = 15 << 20

// Attach reads a picture, which then goes with the next message.
func (c *Conversation) Attach(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	file, err := io.ReadAll(io.LimitReader(f, maxPictureBytes+1))
	switch {
	case err != nil:
		return err
	case len(file) > maxPictureBytes:
		return fmt.Errorf("the picture %s cannot be used: it is larger than %v; shrink it", path, units.Bytes(maxPictureBytes))
	}
	if _, err := bitmap.Decode(file); err != nil {
		return fmt.Errorf("the picture %s cannot be used: %w", path, err)
	}
	c.attached = append(c.attached, engine.Picture{File: file, Needed: true})
	return nil
}

// withAttached returns the user's message, with the attached pictures before its words. They are attached no longer.
func (c *Conversation) withAttached(words string) engine.Message {
	m := engine.Message{Role: "user", Pictures: c.attached}
	for _, picture := range c.attached {
		m.Content += picture.Mark() + "\n"
	}
	m.Content += words
	c.attached = nil
	return m
}

var escaped = regexp.MustCompile(`\\(.)`)

// pathAsPasted undoes the quoting that terminals add to a file that is dropped on them, and expands a leading ~.
func pathAsPasted(text string) string {
	text = strings.TrimSpace(text)
	if unquoted := strings.Trim(text, `"'`); unquoted != text {
		text = unquoted
	} else if runtime.GOOS != "windows" {
		text = escaped.ReplaceAllString(text, "$1")
	}
	if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(text, "~/") {
		return filepath.Join(home, text[2:])
	}
	return text
}
