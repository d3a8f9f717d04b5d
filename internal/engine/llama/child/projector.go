//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"structs"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
)

// A projector turns pictures into the model's input, by means of llama.cpp's library mtmd. That divides a picture into chunks:
// tiles, which are encoded, and the tokens that the model expects around them.
type projector struct {
	handle uintptr
	// layouts remembers the pictures of recent prompts by their marks, so that a later turn need not decode them.
	layouts map[string]layout
	// encoding is a lock that a chat holds while it encodes a tile, during which others may compute.
	encoding chan struct{}
	// interrupted means that the latest tile has been given up.
	interrupted bool

	defaults    func() projectorParams                                                               `c:"mtmd_context_params_default"`
	load        func(path string, _ modelHandle, _ projectorParams) uintptr                          `c:"mtmd_init_from_file"`
	setLogger   func(callback, _ uintptr)                                                            `c:"mtmd_helper_log_set"`
	newBitmap   func(width, height uint32, rgb []byte) uintptr                                       `c:"mtmd_bitmap_init"`
	freeBitmap  func(uintptr)                                                                        `c:"mtmd_bitmap_free"`
	newChunks   func() uintptr                                                                       `c:"mtmd_input_chunks_init"`
	freeChunks  func(uintptr)                                                                        `c:"mtmd_input_chunks_free"`
	divide      func(handle, chunks uintptr, _ *projectorText, bitmaps *uintptr, count uint64) int32 `c:"mtmd_tokenize"`
	chunkCount  func(chunks uintptr) uint64                                                          `c:"mtmd_input_chunks_size"`
	chunkAt     func(chunks uintptr, i uint64) uintptr                                               `c:"mtmd_input_chunks_get"`
	textOf      func(chunk uintptr, count *uint64) *token                                            `c:"mtmd_input_chunk_get_tokens_text"`
	cellsOf     func(chunk uintptr) uint64                                                           `c:"mtmd_input_chunk_get_n_tokens"`
	positionsOf func(chunk uintptr) int32                                                            `c:"mtmd_input_chunk_get_n_pos"`
	encode      func(handle, chunk uintptr) int32                                                    `c:"mtmd_encode_chunk"`
	encoded     func(handle uintptr) *float32                                                        `c:"mtmd_get_output_embd"`

	decodeTile func(handle uintptr, _ contextHandle, chunk uintptr, encoded *float32, position, sequence, batchTokens int32, next *int32) int32 `c:"mtmd_helper_decode_image_chunk"`
}

// projectorParams mirrors the C type struct mtmd_context_params.
type projectorParams struct {
	_                    structs.HostLayout
	useGPU, printTimings bool
	threads              int32
	oldMarker, marker    *byte
	attention            int32
	warmUp               bool
	limits               [2]int32
	hook                 [2]uintptr
}

// projectorText mirrors the C type struct mtmd_input_text.
type projectorText struct {
	_                        structs.HostLayout
	text                     *byte
	addSpecial, parseSpecial bool
}

// receiveProjector takes the next part of the projector's file. mtmd reads only files, so the parts are joined in one that is in memory.
// Several chats may send the file at once, each from its start.
func (m *model) receiveProjector(part ipc.ProjectorPart) (err error) {
	m.freeUp(2 * int64(len(part.Data)))
	if m.projector != nil {
		return nil
	}
	if part.Offset > m.projectorBytes {
		return errors.New("the model's projector could not be loaded for another chat; try again")
	}
	if m.projectorPath == "" {
		if m.projectorPath, m.dropProjectorFile, err = hollowFile(nil, 0); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(m.projectorPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.WriteAt(part.Data, part.Offset); err != nil {
		return err
	}
	m.projectorBytes = max(m.projectorBytes, part.Offset+int64(len(part.Data)))
	if m.projectorBytes < part.FileBytes {
		return nil
	}
	m.freeUp(part.FileBytes)
	m.projector, err = m.loadProjector()
	m.dropProjectorFile()
	m.projectorPath = ""
	m.projectorBytes = 0
	return err
}

func (m *model) loadProjector() (*projector, error) {
	find, err := loadMtmd(m.Settings.Libraries)
	if err != nil {
		return nil, err
	}
	p := &projector{layouts: make(map[string]layout), encoding: make(chan struct{}, 1)}
	if err := bind(find, p); err != nil {
		return nil, err
	}
	p.setLogger(purego.NewCallback(m.log), 0)
	params := p.defaults()
	params.useGPU = false // The plan has given the GPU's memory to the model.
	params.printTimings = false
	params.threads = int32(m.threads)
	params.marker = m.cString(pictureMarker)
	params.hook[0] = m.betweenProducts(p)
	if p.handle = p.load(m.projectorPath, m.handle, params); p.handle == 0 {
		return nil, engine.Refuse("this model cannot be shown an image: %v", m.failure("load its projector"))
	}
	return p, nil
}

// betweenProducts returns ggml's callback for the nodes of a projector's graph. After each product of matrices it lets other chats
// compute, and ends the graph if its own has been cancelled. One photo can take minutes.
func (m *model) betweenProducts(p *projector) uintptr {
	mulMat := m.op("MUL_MAT")
	return purego.NewCallback(func(node *tensor, asksWhetherToStop bool, _ uintptr) uintptr {
		answer := len(p.encoding) > 0 && node.op == mulMat
		if !asksWhetherToStop {
			m.yield()
			p.interrupted = m.cancelled()
			answer = !p.interrupted
		}
		if answer {
			return 1
		}
		return 0
	})
}

// pictureMarker is the text that mtmd is given in place of a prompt, so that its chunks are those of the picture alone.
const pictureMarker = "<picture>"

// loadMtmd loads mtmd for the libraries in a folder. It looks beside itself for the others, by the names that they have in its own
// build. So it is opened in a private folder, in which those names are links to the libraries that are already loaded.
func loadMtmd(dir string) (symbolFinder, error) {
	links, err := os.MkdirTemp("", "kestrel-mtmd-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(links)
	main, _ := libs.MainIn(dir)
	name := filepath.Base(main)
	for link, target := range map[string]string{
		libs.PicturesFile:   libs.PicturesFor(dir),
		"libllama.so.0":     filepath.Join(dir, name),
		"libggml.so.0":      filepath.Join(dir, strings.Replace(name, "llama", "ggml", 1)),
		"libggml-base.so.0": filepath.Join(dir, "libggml-base.so"),
	} {
		if err := os.Symlink(target, filepath.Join(links, link)); err != nil {
			return nil, err
		}
	}
	return loadIntact(filepath.Join(links, libs.PicturesFile))
}
