package specimen

import (
	"cmp"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// TableRowsPerToken is how many rows of its lookup table a Qwen4 model reads for each token, as the real one does.
const TableRowsPerToken = 16

const (
	// tableBlocks is how many parts a lookup table is generated in. The table is padded to a
	// multiple of that many rows, which also imitates the padding that real converters add.
	tableBlocks = 1024
	tableLayer  = 0

	// streams is how many hidden states Qwen4 and DeepSeek4 carry from layer to layer. Qwen4 mixes
	// them through a matrix of rank mixingRank.
	streams    = 4
	mixingRank = 32
)

// qwen4 adds the metadata and tensors of a Qwen4 model, apart from its input and output.
func (b *builder) qwen4() {
	b.put(b.Arch+".rope.dimension_sections", []int32{4, 2, 2, 0})
	b.count("hyper_connection.count", streams)
	b.count("hyper_connection.low_rank", mixingRank)
	b.count("attention.indexer.head_count", 2)
	b.count("attention.indexer.key_length", headWidth)
	b.count("attention.indexer.top_k", 8)
	b.lookupTable()
	b.mixer("output_hc")
	for layer := range b.Layers {
		b.prefix = fmt.Sprintf("blk.%d.", layer)
		for _, name := range []string{"hc_attn", "hc_ffn"} {
			b.mixer(name)
			b.plain(name+"_inject.weight", streams*b.Width, streams)
		}
		if (layer+1)%b.attentionInterval() != 0 {
			b.recurrence()
		} else {
			b.attention()
			b.matrix("indexer.q_proj", b.Width, 2*headWidth)
			b.matrix("indexer.k_proj", b.Width, headWidth)
			b.plain("indexer.q_norm.weight", headWidth)
			b.plain("indexer.k_norm.weight", headWidth)
		}
		if layer == tableLayer {
			b.tableReader()
		}
		b.plain("ffn_gate_inp.weight", b.Width, b.Experts)
		b.plain("ffn_gate_inp_shexp.weight", b.Width)
		b.gated("_exps", b.Experts)
		b.gated("_shexp")
	}
}

// lookupTable adds Qwen4's lookup table. For each token, hashes of the last two tokens select half
// of the rows that are read, and hashes of the last three select the rest.
func (b *builder) lookupTable() {
	tableWidth := b.Width / TableRowsPerToken
	blockElements, blockBytes := gguf.Q80.Block()
	rowBytes := tableWidth / blockElements * blockBytes
	rowsEach := uint64(cmp.Or(b.TableBytes, 1<<20)/rowBytes/TableRowsPerToken) | 1
	var offsets, sizes []uint64
	var rows uint64
	for head := range uint64(TableRowsPerToken) {
		offsets = append(offsets, rows)
		sizes = append(sizes, rowsEach+2*head)
		rows += sizes[head]
	}
	b.count("embedding_length_per_layer_input", tableWidth)
	b.count("ple.ngram_size", 3)
	b.count("ple.heads_per_ngram", TableRowsPerToken/2)
	b.count("ple.conv_kernel", 4)
	b.count("ple.eos_token_id", 2)
	b.put(b.Arch+".ple.layers", []int32{tableLayer})
	b.put(b.Arch+".ple.layer_multipliers", []uint64{23703573157769, 20109073645365, 8052911324071})
	b.put(b.Arch+".ple.head_offsets", offsets)
	b.put(b.Arch+".ple.head_vocab_sizes", sizes)
	padded := (int64(rows)/tableBlocks + 1) * tableBlocks
	b.tensors = append(b.tensors, gguf.Tensor{Name: gguf.LookupTable, Type: gguf.Q80, Dims: []int64{tableWidth, padded}})
}

func (b *builder) tableReader() {
	b.matrix("ple_key", b.Width, streams*b.Width)
	b.matrix("ple_value", b.Width, b.Width)
	b.plain("ple_conv1d.weight", 4, streams*b.Width)
	for _, name := range []string{"key", "query", "conv"} {
		b.plain("ple_norm_"+name+".weight", b.Width, streams)
	}
}

func (b *builder) mixer(name string) {
	b.plain(name+"_norm.weight", b.Width, streams)
	b.plain(name+"_down.weight", streams*b.Width, mixingRank)
	b.plain(name+"_up.weight", mixingRank, streams*b.Width)
}
