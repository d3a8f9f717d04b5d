package conversation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

// maxSilence is how long standard input may stay open with nothing in it, unless a command is piped to this one.
const maxSilence = time.Minute

// errSilentInput ends the wait for input that may never come. Answering instead could leave out the text of a slow writer.
var errSilentInput = errors.New("standard input is open, but nothing has come from it for a minute; " +
	"if you have no input to give, redirect it from " + os.DevNull + ", and if it is slow, add --wait-for-input")

// ReadPiped returns all the text that is piped to standard input, or "" if standard input is a terminal.
func (c *Conversation) ReadPiped(ctx context.Context) (string, error) {
	if progress.IsTerminal(c.In) {
		return "", nil
	}
	const quietFor = 3 * time.Second
	hint := time.AfterFunc(quietFor, func() {
		fmt.Fprintln(c.Notes, "Waiting for standard input to end, since it is added to the prompt. If you have no input to give, redirect it from", os.DevNull+".")
	})
	defer hint.Stop()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	silent, endSilence := context.WithCancel(ctx)
	defer endSilence()
	go func() {
		if !c.WaitForInput && c.outlastsSilence(silent) {
			giveUp(errSilentInput)
		}
	}()
	text, err := interrupt.Read(ctx, func() ([]byte, error) {
		in := bufio.NewReader(c.In)
		_, err := in.Peek(1)
		endSilence()
		if err != nil {
			return nil, err
		}
		return io.ReadAll(in)
	})
	// Under nohup, standard input is open for writing only, which means no input.
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EBADF) {
		return "", fmt.Errorf("reading standard input: %w", err)
	}
	return decode(text)
}

// wideLetter matches an ASCII character amid UTF-16 or UTF-32, which would pass for UTF-8. A log may have other zero bytes.
var wideLetter = regexp.MustCompile(`\x00[^\x00]\x00`)

// decode returns the text of a file. It is in UTF-8, unless a byte order mark says that it is in UTF-16.
func decode(file []byte) (string, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil {
		return "", fmt.Errorf("reading standard input: %w", err)
	}
	// A command such as head -c may have cut the last character in half.
	whole, _ := engine.WholeRunes(string(text))
	number := 0
	for line := range strings.Lines(whole) {
		number++
		if !utf8.ValidString(line) || wideLetter.MatchString(line) {
			return "", fmt.Errorf("line %d of standard input is not text in UTF-8; save the file as plain text in that encoding, or convert it with a tool such as iconv or pdftotext", number)
		}
	}
	return trim(strings.ToValidUTF8(string(text), "\uFFFD")), nil
}

// outlastsSilence waits until standard input has been silent for too long, and returns true, or until ctx ends.
func (c *Conversation) outlastsSilence(ctx context.Context) bool {
	// The wait is in steps, so that time for which the process is stopped does not count.
	for range int(maxSilence / time.Second) {
		if !ctxtime.Sleep(ctx, time.Second) {
			return false
		}
	}
	// A writer that has only just ended is not found, so its text is given a moment to arrive.
	return !isFedByACommand(c.In) && ctxtime.Sleep(ctx, time.Second)
}
