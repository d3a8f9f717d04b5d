//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// unsavedShare is the inverse of the share of a conversation that may be newer than its file. Saving at every turn would
// write gigabytes for a few more tokens.
const unsavedShare = 16

// savedContexts keeps conversations in a folder, so that they can be resumed after a restart. All models share the folder.
//
// A file has a savedHeader as a gob, then the checkpoints, and then the context's state. Its name is the prefix, and the
// hash of the prefix and the contents. The files are only a cache: one that is not exactly what this engine would have
// written is deleted, or ages out.
type savedContexts struct {
	dir        string
	limitBytes int64
	// prefix names the model, and everything else on which the state of a context depends.
	prefix string

	// mu lets one chat at a time write to the folder.
	mu sync.Mutex
}

type savedHeader struct{ Batches []savedBatch }

type savedBatch struct {
	Tokens          []token
	Used            []int
	CheckpointBytes int
}

func (h savedHeader) history() (history []*evaluatedBatch) {
	for _, b := range h.Batches {
		history = append(history, &evaluatedBatch{tokens: b.Tokens, end: tokensIn(history) + len(b.Tokens), used: b.Used})
	}
	return history
}

// files lists all the files in the folder, the most recently used first.
func (s *savedContexts) files() (files []fs.FileInfo) {
	entries, _ := os.ReadDir(s.dir) // A folder that cannot be read has nothing to offer.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return files
}

// index returns the history that each of this engine's files claims to have, by its path. Nothing is verified.
func (s *savedContexts) index() map[string][]*evaluatedBatch {
	index := make(map[string][]*evaluatedBatch)
	for _, info := range s.files() {
		if !strings.HasPrefix(info.Name(), s.prefix) {
			continue
		}
		if f, err := os.Open(filepath.Join(s.dir, info.Name())); err == nil {
			var header savedHeader
			_ = gob.NewDecoder(f).Decode(&header) // A damaged header shares nothing with a prompt, or fails its check later.
			index[f.Name()] = header.history()
			f.Close()
		}
	}
	return index
}

// closest returns the file that shares the longest start with a prompt, and the length of that start.
func (s *savedContexts) closest(prompt [][]token) (path string, tokens int) {
	for p, history := range s.index() {
		if shared := sharedTokens(history, prompt); shared > tokens {
			path = p
			tokens = shared
		}
	}
	return path, tokens
}

// load reads and checks a file, and deletes it if it is damaged.
func (s *savedContexts) load(path string) (c parkedConversation, ok bool) {
	raw, err := os.ReadFile(path)
	digest := s.newDigest()
	_, _ = digest.Write(raw)
	rest := bytes.NewBuffer(raw)
	var header savedHeader
	intact := err == nil && s.pathFor(digest) == path && gob.NewDecoder(rest).Decode(&header) == nil
	if !intact {
		_ = os.Remove(path)
		return c, false
	}
	c.history = header.history()
	for i, b := range header.Batches {
		if b.CheckpointBytes > 0 {
			c.history[i].checkpoint = bytes.Clone(rest.Next(b.CheckpointBytes))
		}
	}
	c.state = rest.Bytes()
	_ = os.Chtimes(path, time.Time{}, time.Now()) // If that fails, the file only ages out sooner.
	return c, true
}

func (s *savedContexts) newDigest() *blake3.Hasher {
	digest := blake3.New(manifest.HashBytes, nil)
	_, _ = io.WriteString(digest, s.prefix)
	return digest
}

func (s *savedContexts) pathFor(digest *blake3.Hasher) string {
	return filepath.Join(s.dir, s.prefix+manifest.Hash(digest.Sum(nil)).String())
}

// lacks reports whether enough of a prompt is in no file to be worth saving.
func (s *savedContexts) lacks(prompt [][]token) bool {
	_, saved := s.closest(prompt)
	reusable := len(slices.Concat(prompt[:len(prompt)-1]...))
	return reusable-saved >= max(reusable/unsavedShare, minParkedTokens)
}

// add saves a conversation, in place of its own earlier turns and then of the files that were used longest ago.
// It changes nothing unless reserve finds room on the disk.
func (s *savedContexts) add(c parkedConversation, reserve func(bytes int64) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var header savedHeader
	var prompt [][]token
	for _, b := range c.history {
		header.Batches = append(header.Batches, savedBatch{b.tokens, b.used, len(b.checkpoint)})
		prompt = append(prompt, b.tokens)
	}
	var head bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&head).Encode(header), durable.Mkdir(s.dir, 0o700)); err != nil {
		return err
	}
	fileBytes := int64(head.Len()) + c.bytes()
	roomBytes := s.limitBytes - fileBytes
	if roomBytes < 0 || !reserve(fileBytes) {
		return errNoRoomToSave
	}
	for path, history := range s.index() {
		if sharedBatches(history, prompt) >= len(history)-1 {
			_ = os.Remove(path) // A file that stays is counted below.
		}
	}
	for _, info := range s.files() {
		if roomBytes -= info.Size(); roomBytes < 0 || strings.HasSuffix(info.Name(), durable.TempSuffix) {
			_ = os.Remove(filepath.Join(s.dir, info.Name())) // Another model's engine may have been quicker.
		}
	}

	temp, err := os.CreateTemp(s.dir, s.prefix[:len(s.prefix)-1]+".*"+durable.TempSuffix)
	if err != nil {
		return err
	}
	digest := s.newDigest()
	// The writer keeps its first error for Flush.
	w := bufio.NewWriter(io.MultiWriter(temp, digest))
	_, _ = w.Write(head.Bytes())
	for _, b := range c.history {
		_, _ = w.Write(b.checkpoint)
	}
	_, _ = w.Write(c.state)
	if err := w.Flush(); err != nil {
		durable.Discard(temp)
		return err
	}
	return durable.Commit(temp, s.pathFor(digest))
}

var errNoRoomToSave = errors.New("it is larger than --saved-contexts, an eighth of the RAM or the disk's free space allows")

// loadSaved puts a saved conversation into the context, if that has much more of a prompt than any in memory.
func (s *slot) loadSaved(prompt [][]token, p *parent) {
	if s.saved == nil {
		return
	}
	_, inMemory := s.kv.closest(prompt)
	path, onDisk := s.saved.closest(prompt)
	info, err := os.Stat(path)
	if err != nil || onDisk < inMemory+minParkedTokens {
		return
	}
	s.freeUp(info.Size())
	// The checkpoints are copied out of the file's bytes.
	defer s.heap.expect(2 * info.Size())()
	var c parkedConversation
	var found bool
	p.stepAside(func() { c, found = s.saved.load(path) })
	if found {
		s.kv.replaceWith(c)
	}
}

// save writes the context, which has evaluated a prompt, to the disk if that lacks much of it.
func (s *slot) save(prompt [][]token, p *parent) (err error) {
	if s.saved == nil || !s.saved.lacks(prompt) {
		return nil
	}
	c, ok := s.kv.snapshot(min(s.parkedBytes, s.saved.limitBytes))
	if !ok {
		return errNoRoomToSave
	}
	own := p.command
	p.stepAside(func() {
		err = s.saved.add(c, func(bytes int64) bool {
			p.write(ipc.Event{ID: own.id, ReserveBytes: bytes})
			return (<-own.supplies).Reserved
		})
		p.write(ipc.Event{ID: own.id, Release: true})
	})
	return err
}
