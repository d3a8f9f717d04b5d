package llamatest

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// fill makes a tensor's weights. Any bits are valid quantised weights once each
// block has a sane scale, so it draws bits and then sets the scales, such that a
// matrix roughly keeps the length of a vector.
func fill(data []byte, t gguf.Tensor, random *rand.ChaCha8) {
	le := binary.LittleEndian
	_, _ = random.Read(data) // it cannot fail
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
				weight = -math.Abs(weight) / 50 // a rate of decay, so slow that the state remembers a whole prompt
			}
			le.PutUint32(block, math.Float32bits(float32(weight)))
		case gguf.F16:
			le.PutUint16(block, le.Uint16(block)&0x83ff|exponent)
		case gguf.Q80: // a scale, then bytes
			le.PutUint16(block, half(spread/74))
		case gguf.Q4K: // a scale and an offset, multipliers of both, then nibbles
			le.PutUint16(block, half(spread/4.6))
			le.PutUint16(block[2:], half(spread/4.6*7.5))
			copy(block[4:], "\x01\x01\x01\x01\x01\x01\x01\x01\x11\x11\x11\x11")
		case gguf.Q6K: // six-bit weights and their multipliers, then a scale
			copy(block[192:], "\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff\x01\xff")
			le.PutUint16(block[208:], half(spread/18.5))
		case gguf.MXFP4: // a power of two, then nibbles
			block[0] = byte(127 + math.Round(math.Log2(spread/3)))
		}
	}
	if t.Name == "output.weight" {
		// With logits for letters alone, greedy replies are printable and never end.
		row := len(data) / int(t.Dims[1])
		clear(data[:(firstByteToken+'a')*row])
		clear(data[(firstByteToken+'z'+1)*row:])
	}
}

// half encodes a positive number that is within the normal range of F16.
func half(f float64) uint16 {
	const exponentBias = (127 - 15) << 10
	return uint16(math.Float32bits(float32(f))>>13 - exponentBias)
}
