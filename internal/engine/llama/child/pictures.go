//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"math"
	"slices"
	"strings"
	"unsafe"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/bitmap"
)

// In a prompt, a tile of a picture is a run of negative tokens, one for each position that it takes. They are drawn from the picture's
// hash, so prompts are compared, kept and saved as if they were all text. Only the last token of a tile is even.

func (t token) isTile() bool   { return t < 0 }
func (t token) endsTile() bool { return t < 0 && t%2 == 0 }

const (
	// maxLayouts limits how many pictures a projector remembers.
	maxLayouts = 1024
	// coarseSide is the longer side, in pixels, of a picture that is to be coarse, and maxSide that of any other.
	coarseSide = 512
	maxSide    = 4096
)

// A layout is what a picture becomes in a prompt.
type layout struct {
	// chunks holds the tokens of each of mtmd's chunks.
	chunks [][]token
	// cells counts the places that they take in a context. Some models put a whole row of a tile at one position.
	cells int
}

// A viewer shows the pictures of one chat to the model.
type viewer struct {
	*model
	// done is closed when the chat is cancelled.
	done <-chan struct{}
	// pictures holds the chat's pictures by their marks, and tiles says where each tile is from, by its tokens as text.
	pictures map[string]engine.Picture
	tiles    map[string]tile
	// extraCells is how many more cells than positions the prompt takes.
	extraCells int
	// chunks are those of the picture with the mark open. They take tens of megabytes, so only one picture has them.
	chunks uintptr
	open   string
}

type tile struct {
	mark  string
	chunk int
}

func (m *model) newViewer(req engine.Request, p *parent) *viewer {
	v := &viewer{model: m, done: p.command.Done(), pictures: make(map[string]engine.Picture), tiles: make(map[string]tile)}
	for _, message := range req.Messages {
		for _, picture := range message.Pictures {
			v.pictures[picture.Mark()] = picture
		}
	}
	return v
}

func (v *viewer) close() {
	if v.chunks != 0 {
		v.projector.freeChunks(v.chunks)
	}
	v.chunks = 0
	v.open = ""
}

// tokenize returns the tokens of a prompt that may have the marks of pictures. It calls words for the text between them.
func (v *viewer) tokenize(prompt string, words func(string) ([]token, error)) (tokens []token, _ error) {
	places := engine.MarksIn(prompt)
	inPrompt := make(map[string]bool)
	for _, at := range places {
		inPrompt[prompt[at[0]:at[1]]] = true
	}
	for mark, picture := range v.pictures {
		if picture.Needed && !inPrompt[mark] {
			return nil, engine.Refuse("this model's chat template leaves out the image")
		}
	}
	// text has the words since the last picture that was shown, as far as the offset done.
	var text strings.Builder
	done := 0
	for _, at := range places {
		mark := prompt[at[0]:at[1]]
		picture, isMark := v.pictures[mark]
		if !isMark {
			continue
		}
		text.WriteString(prompt[done:at[0]])
		done = at[1]
		l, err := v.layoutOf(mark)
		if _, isFaulty := errors.AsType[faultyPicture](err); isFaulty && !picture.Needed {
			text.WriteString(engine.Unseen("image"))
			continue
		} else if err != nil {
			return nil, err
		}
		before, err := words(text.String())
		if err != nil {
			return nil, err
		}
		text.Reset()
		tokens = append(tokens, before...)
		v.extraCells += l.cells
		for i, chunk := range l.chunks {
			v.tiles[fmt.Sprint(chunk)] = tile{mark, i}
			v.extraCells -= len(chunk)
			tokens = append(tokens, chunk...)
		}
		if cells := len(tokens) + v.extraCells; cells > v.contextTokens {
			return nil, &engine.TooLongError{PromptTokens: cells, ContextTokens: v.contextTokens}
		}
	}
	rest, err := words(text.String() + prompt[done:])
	return append(tokens, rest...), err
}

// A faultyPicture is the error for a picture that no machine could show to the model. A client cannot take such a picture out of
// its history, so the model is told of it and the conversation goes on. A fault of the machine or the projector fails the request.
type faultyPicture struct{ error }

func (e faultyPicture) Unwrap() error { return e.error }

func (v *viewer) layoutOf(mark string) (layout, error) {
	if known, ok := v.projector.layouts[mark]; ok {
		return known, nil
	}
	return v.divide(mark)
}

// divide decodes a picture, and makes it the open one. It shrinks the picture until each tile fits in a batch, as some models demand.
func (v *viewer) divide(mark string) (l layout, err error) {
	if v.cancelled() {
		return l, errCancelled
	}
	var picture *image.NRGBA
	v.stepAside(func() { picture, err = bitmap.Decode(v.pictures[mark].File) })
	if err != nil {
		return l, faultyPicture{engine.Refuse("an image cannot be read: %v", err)}
	}
	side := min(max(picture.Rect.Dx(), picture.Rect.Dy()), maxSide)
	if v.pictures[mark].Coarse {
		side = min(side, coarseSide)
	}
	for p := v.projector; ; side = side * 3 / 4 {
		v.close()
		v.chunks = p.newChunks()
		rgb, size := bitmap.RGB(picture, side)
		raw := p.newBitmap(uint32(size.X), uint32(size.Y), rgb)
		status := p.divide(p.handle, v.chunks, &projectorText{text: &[]byte(pictureMarker + "\x00")[0], parseSpecial: true}, &raw, 1)
		p.freeBitmap(raw)
		if status != 0 {
			return l, faultyPicture{engine.Refuse("an image cannot be used: %v", v.failure("divide it into tiles"))}
		}
		l, largest, err := p.describe(v.chunks, mark)
		if err != nil {
			return l, err
		}
		if largest <= v.batchTokens {
			if len(p.layouts) >= maxLayouts {
				clear(p.layouts)
			}
			p.layouts[mark] = l
			v.open = mark
			return l, nil
		}
		if side < coarseSide/2 {
			return l, engine.Refuse("this model needs %d tokens at once for an image, and its memory allows %d; lower --context", largest, v.batchTokens)
		}
	}
}

// describe returns the layout of a picture's chunks, and the most cells that one takes.
func (p *projector) describe(chunks uintptr, mark string) (l layout, largest int, _ error) {
	digest := blake3.New(64, nil)
	_, _ = digest.Write([]byte(mark))
	draws := digest.XOF()
	for i := range p.chunkCount(chunks) {
		chunk := p.chunkAt(chunks, i)
		l.cells += int(p.cellsOf(chunk))
		largest = max(largest, int(p.cellsOf(chunk)))
		var count uint64
		if text := p.textOf(chunk, &count); text != nil {
			if slices.Contains(unsafe.Slice(text, count), noToken) {
				return l, 0, engine.Refuse("this model cannot be shown an image: its projector needs a token that it lacks, so the two do not belong together")
			}
			l.chunks = append(l.chunks, slices.Clone(unsafe.Slice(text, count)))
			continue
		}
		tokens := make([]token, p.positionsOf(chunk))
		_ = binary.Read(draws, binary.LittleEndian, tokens) // The stream has no end.
		for j := range tokens {
			tokens[j] |= math.MinInt32 | 1
		}
		tokens[len(tokens)-1] &^= 1
		l.chunks = append(l.chunks, tokens)
	}
	return l, largest, nil
}

// encode computes the tile that has the given tokens, and returns the call of llama.cpp that adds it to a context at a position.
func (v *viewer) encode(tokens []token, context contextHandle, position int) (decode func() int32, _ error) {
	p := v.projector
	t := v.tiles[fmt.Sprint(tokens)]
	if v.open != t.mark {
		if _, err := v.divide(t.mark); err != nil {
			return nil, err
		}
	}
	chunk := p.chunkAt(v.chunks, uint64(t.chunk))
	locked := false
	v.stepAside(func() {
		select {
		case p.encoding <- struct{}{}:
			locked = true
		case <-v.done:
		}
	})
	if !locked {
		return nil, errCancelled
	}
	defer func() { <-p.encoding }()
	p.interrupted = false
	status := p.encode(p.handle, chunk)
	if p.interrupted {
		return nil, errCancelled
	}
	if status != 0 {
		return nil, v.failure("encode an image")
	}
	// Another chat may encode a tile before this one has been read.
	encoded := slices.Clone(unsafe.Slice(p.encoded(p.handle), int(p.cellsOf(chunk))*int(v.inputWidth(v.handle))))
	return func() int32 {
		return p.decodeTile(p.handle, context, chunk, &encoded[0], int32(position), 0, int32(v.batchTokens), new(int32))
	}, nil
}
