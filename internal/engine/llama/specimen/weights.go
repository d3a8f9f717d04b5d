package specimen

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// fill writes random weights for a tensor. Any bits are valid quantised weights as long as each
// block has a reasonable scale, so it writes random bits and then sets the scales. They are chosen
// so that multiplying by a matrix roughly preserves a vector's length.
func fill(data []byte, t gguf.Tensor, random *rand.ChaCha8) {
	le := binary.LittleEndian
	// Reading from this generator cannot fail.
	_, _ = random.Read(data)
	spread := 1 / math.Sqrt(float64(t.Dims[0]))
	if t.Name == "token_embd.weight" {
		spread = 1
	}
	_, blockBytes := t.Type.Block()
	exponent := half(spread) & 0x7c00
	norm := strings.HasSuffix(t.Name, "norm.weight")
	for block := range slices.Chunk(data, int(blockBytes)) {
		switch t.Type {
		case gguf.F32:
			weight := float64(int32(le.Uint32(block))) / math.MaxInt32 * 2 * spread
			if norm {
				weight++
			}
			if strings.HasSuffix(t.Name, "ssm_a") {
				// This weight is a rate of decay. Make it slow enough that the recurrent state
				// remembers a whole prompt.
				weight = -math.Abs(weight) / 50
			}
			le.PutUint32(block, math.Float32bits(float32(weight)))
		case gguf.F16:
			le.PutUint16(block, le.Uint16(block)&0x83ff|exponent)
		case gguf.Q80:
			// A Q8_0 block is a scale, followed by one byte for each weight.
			le.PutUint16(block, half(spread/74))
		case gguf.Q4K:
			// A Q4_K block is a scale and an offset, their multipliers, and then four bits for each
			// weight.
			le.PutUint16(block, half(spread/4.6))
			le.PutUint16(block[2:], half(spread/4.6*7.5))
			copy(block[4:], "\x01\x01\x01\x01\x01\x01\x01\x01\x11\x11\x11\x11")
		case gguf.Q6K:
			// A Q6_K block is six bits for each weight, their multipliers, and then a scale.
			copy(block[192:], "\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff")
			le.PutUint16(block[208:], half(spread/18.5))
		case gguf.MXFP4:
			// An MXFP4 block is a scale that is a power of two, followed by four bits for each
			// weight.
			block[0] = byte(127 + math.Round(math.Log2(spread/3)))
		}
	}
	if t.Name == "output.weight" {
		// Zero the output rows of every token but the letters, so that greedy replies are printable
		// and never end.
		row := len(data) / int(t.Dims[1])
		clear(data[:(firstByteToken+'a')*row])
		clear(data[(firstByteToken+'z'+1)*row:])
	}
}

// half converts a number to a 16-bit float. The number must be positive, and within that format's
// normal range.
func half(f float64) uint16 {
	const exponentBias = (127 - 15) << 10
	return uint16(math.Float32bits(float32(f))>>13 - exponentBias)
}
