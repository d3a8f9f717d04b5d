package popularity

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// independentTokens converts an expert's chance of being used by one token into its chance of being
// used by a sample chat: the chat is treated as this many unrelated tokens. A real chat has more
// tokens, but they keep to one topic, and so use similar experts. The number is fitted to recorded
// chats in journal/usage-profile.md.
const independentTokens = 60

// ImportanceMatrix holds how often a model used each expert while llama.cpp's llama-imatrix tool
// ran it on some text.
type ImportanceMatrix struct {
	tokens float64
	// picks holds, for each layer, the number of tokens that used each expert.
	picks map[int][]float32
}

// ReadImportanceMatrix reads an importance matrix in GGUF format. It does not read llama.cpp's
// older format, which has no counts for individual experts.
func ReadImportanceMatrix(path string) (*ImportanceMatrix, error) {
	file, err := gguf.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the importance matrix, which must be in GGUF format: %w", err)
	}
	defer file.Close()
	chunks, _ := file.Metadata.Int("imatrix.chunk_count")
	chunkTokens, _ := file.Metadata.Int("imatrix.chunk_size")
	m := &ImportanceMatrix{tokens: float64(chunks) * float64(chunkTokens), picks: make(map[int][]float32)}
	for _, t := range file.Tensors {
		name, isCounts := strings.CutSuffix(t.Name, ".counts")
		layer, isExperts := gguf.ExpertLayer(name)
		if !isCounts || !isExperts {
			continue
		}
		const countBytes = 4
		if t.Type != gguf.F32 || t.Bytes() > countBytes*manifest.MaxSlices {
			return nil, fmt.Errorf("%s: tensor %.80q should hold one count for each expert, but has the wrong type or size", path, t.Name)
		}
		// All the tensors of a layer have the same counts of how often each expert was used, so it does not matter
		// which tensor's are kept.
		m.picks[layer] = make([]float32, t.Bytes()/countBytes)
		if err := binary.Read(io.NewSectionReader(file, t.Offset, t.Bytes()), binary.LittleEndian, m.picks[layer]); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if m.tokens <= 0 || len(m.picks) == 0 {
		return nil, fmt.Errorf("%s is not the importance matrix of a model with experts", path)
	}
	return m, nil
}

// Profile returns the counts that MaxChats sample chats would be expected to give, for the model with this layout.
// An expert that the matrix leaves out is taken to be unused.
func (m *ImportanceMatrix) Profile(layout *manifest.Layout) (Profile, error) {
	p := Profile{Chats: MaxChats, Uses: make([]uint8, layout.Len())}
	for _, slice := range layout.DenseSlices() {
		p.Uses[slice] = MaxChats
	}
	for layer, picks := range m.picks {
		first, ok := layout.Expert(layer, 0)
		if !ok || len(picks) != layout.Experts() {
			return Profile{}, fmt.Errorf("the importance matrix was made for another model: it has %d experts in layer %d", len(picks), layer)
		}
		for expert, count := range picks {
			if count > 0 {
				tokenChance := min(float64(count)/m.tokens, 1)
				chatChance := 1 - math.Pow(1-tokenChance, independentTokens)
				p.Uses[first+expert] = uint8(math.Round(MaxChats * chatChance))
			}
		}
	}
	return p, nil
}
